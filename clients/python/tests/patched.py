"""Runs the tests of tables.py with the standard library patched by gevent."""

import faulthandler
import importlib
import runpy
from pathlib import Path

faulthandler.enable()
importlib.import_module("gevent.monkey").patch_all()
runpy.run_path(str(Path(__file__).with_name("tables.py")), run_name="__main__")
