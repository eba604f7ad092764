"""The Celery application."""

from celery import Celery  # type: ignore[import]

from lab.queues.services.work import QUEUE, settle, setting

app = Celery(broker=f"{setting('SCHEME')}://{setting('BROKER')}")
app.conf.update(task_default_queue=QUEUE, task_reject_on_worker_lost=True, task_ignore_result=True)
early = app.task(name="early")(settle)
late = app.task(name="late", acks_late=True)(settle)
