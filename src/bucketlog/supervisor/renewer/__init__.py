"""The process that renews a runner's leases, so that nothing a job does to the runner's interpreter can cost them.

`handle.py` is the runner's side, `serving.py` the process, and `shared_file.py` all that they tell each other. The
process imports no checkout, which keeps it small. Here any Python program that takes a lease counts as a "runner".
"""
