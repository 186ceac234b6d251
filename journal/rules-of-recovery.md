# The rules of recovery
