#!/usr/bin/env python3
"""A flood that kept dialling from one host shut out the operator, health checks and apps on other hosts.

Promise: P68 (health checks are always served, the operator has room, and only apps over their share are refused).

Steps: those of floods_shut_out_others.py, but the flood comes from another loopback address than the rest.

Expected: only 200s.
"""

import runpy
import sys

sys.argv.append("--other-host")
runpy.run_module("floods_shut_out_others", run_name="__main__", alter_sys=True)
