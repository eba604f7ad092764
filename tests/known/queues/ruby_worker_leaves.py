"""Six threads of a Ruby worker take jobs of 20 ms from a Redis list. Four are no longer needed, and
end after a job. The other two keep up, and nothing waits or slows.

Needs Debian's ruby-redis. CONTROL=1 keeps all threads. RIGHT: `why` is calm, and no job is over 1
s. WRONG: it reports a rise or a long job.
"""

import re
import time

from tests.live.support.cases import redis, redis_server, result, run

WORKER = """require "redis"
6.times.map { |n| Thread.new { store = Redis.new(port: 24002)
  until n > 1 && File.exist?("incident") && !ENV["CONTROL"]
    made = store.brpop("jobs").last; began = Time.now.to_f; sleep 0.02; store.incr("done")
    File.write("ran.log", "#{made} #{began} #{Time.now.to_f} #{n}\\n", mode: "a")
  end } }.each(&:join)
"""


def web(path):
    redis(24002, "LPUSH", "jobs", time.time())


def main(c):
    redis_server(c, "redis-1", 24002)
    c.service("web-1", 24000, web)
    open("worker.rb", "w").write(WORKER)
    c.trace("worker-1", ["ruby", "worker.rb"])
    time.sleep(2)
    c.drive(24000, lambda t: {"/pay": 15}, calm=15, slow=10)
    ran = [list(map(float, row.split())) for row in open("ran.log")]
    print(
        f"workers  {len(ran)} jobs; the longest took"
        f" {1000 * max(job[2] - job[1] for job in ran):.0f} ms, and the longest wait was"
        f" {1000 * max(job[1] - job[0] for job in ran):.0f} ms"
    )
    answer, jobs = c.why(), c.ask("requests", "--origin", "job", "--slowest", "5")
    print(jobs)
    return result(
        answer["state"] == "calm" and not re.search(r"\d s ", jobs),
        "calm, and no long job",
        answer["verdict"] + " | " + " ".join(jobs.splitlines()[1].split()),
    )


run(main)
