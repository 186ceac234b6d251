"""The processes that freeze and end commands on time when their holder cannot, because it is stopped or dead.

A holder starts one watchdog, which has a keeper run each command. They run without site packages and import this
package as `watchdog`, to start in milliseconds, so it uses only the standard library and relative imports.
"""
