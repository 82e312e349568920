"""The ablations of journal/decisions/scheduler-constants.md that need `leader_model.py`. Run it on 36e7e1b1.

Usage: python journal/experiments/scheduler_constants_model.py NAME=VALUE [flags of leader_model.py]
"""

import sys
import time

import leader_model

from expunge.control import scheduler
from expunge.control.scheduling import dispatcher

iteration_seconds = []
schedule_iteration = dispatcher.Dispatcher.schedule_iteration


def measure_iteration(self, now, *arguments):
    start_seconds = time.thread_time()
    schedule_iteration(self, now, *arguments)
    if now > leader_model.WARM_UP_SECONDS:
        iteration_seconds.append((round(1000 * (time.thread_time() - start_seconds)), round(now, 1)))


for assignment in sys.argv.pop(1).split(","):
    name, value = assignment.split("=")
    module = next(item for item in (scheduler, dispatcher, leader_model) if hasattr(item, name))
    setattr(module, name, type(getattr(module, name))(value))
dispatcher.Dispatcher.schedule_iteration = measure_iteration
leader_model.main()
print("longest iterations, as milliseconds and simulated time:", sorted(iteration_seconds, reverse=True)[:6])
