"""The scenario `thousand-nodes` fills 32 cores, and kills leaders, a gateway and workers. In the control a far smaller fleet runs."""

import json
import subprocess

from cluster import *

report = f"{WORK}/report.json"
smaller = ["machines=100", "workers=4000", "shards=200000", "rate=60000"] if CONTROL else []
command = ["go", "run", "./cmd/driftlab", "run", "scenarios/thousand-nodes.toml", "--quiet", "--report", report]
subprocess.run(command + [f"--set={setting}" for setting in smaller], check=False)
with open(report) as file:
    lost = json.load(file)["healthy_leases_lost"]
end(1 if lost else 0, f"healthy workers lost {lost} leases")
