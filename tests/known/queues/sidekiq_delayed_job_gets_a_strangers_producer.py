"""Stock Sidekiq. Each order's job schedules a second one with perform_in, which Sidekiq's poller
thread enqueues a second or more later. Its producer is its own order's first job, or else there is
none. It is never another order's job.

CONTROL=1: perform_async, with no delay.
"""

from tests.live.support.brokers import (
    bank,
    count,
    drain,
    finish,
    host,
    listed,
    load,
    redis,
    redis_cli,
    runs_of,
    sent,
    shop,
)
from tests.live.support.recorded import need, until, verdict, write

redis()
bank()
write(
    "settle.rb",
    """require "sidekiq"
Sidekiq.options[:poll_interval_average] = 1
class Settle
  include Sidekiq::Worker
  def perform(order)
    step = order.fetch("step", 0)
    port, body = 20000 + order["n"] + 2000 * step, {seconds: 0.05}.to_json
    bank = TCPSocket.new("127.0.0.1", 8001, "127.0.0.1", port)
    bank.write("POST /charges HTTP/1.1\\r\\nContent-Length: #{body.size}\\r\\n\\r\\n#{body}")
    bank.read
    bank.close
    File.write("truth.jsonl", {event: "ran", n: order["n"], step: step, port: port}.to_json + "\\n", mode: "a")
    return if step == 1
    second = order.merge("step" => 1)
    ENV["CONTROL"].to_s.empty? ? Settle.perform_in(1, second) : Settle.perform_async(second)
  end
end""",  # noqa: E501
)
host("worker-1", "sidekiq -c 3 -r ./settle.rb".split())
until(lambda: redis_cli("scard", "processes") == "1", 60, "Sidekiq")
shop(
    """import redis
client = redis.Redis()
put = lambda order: client.lpush("queue:default", json.dumps({"class": "Settle", "queue": "default", "args": [order], "jid": os.urandom(12).hex()}))"""  # noqa: E501
)
load(8, 20)
drain(2 * sent(), 40)
finish()
jobs, _ = listed()
runs = {job["id"]: found[0] for job in jobs if len(found := runs_of(job)) == 1}
seconds = [job for job in jobs if runs.get(job["id"], {}).get("step") == 1]
need(len(seconds) > 0.8 * sent(), f"only {len(seconds)} second jobs")
wrong = [
    job
    for job in seconds
    if job["producer"] in runs and runs[job["producer"]]["n"] != runs[job["id"]]["n"]
]
certainty = {job["id"]: job["certainty"] for job in jobs}
print(
    "evidence, and the certainty of the false producer:",
    count((job["producer_evidence"], certainty[job["producer"]]) for job in wrong),
)
verdict(
    len(wrong) <= 2,
    "no job has another order's job as its producer",
    f"{len(wrong)} of {len(seconds)} have",
)
