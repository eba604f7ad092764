// Follows the plans of lab/suite/plans.py.
'use strict';
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const jobs = [];
let busy = 0;

async function takeJobs() {
  for (busy++; jobs.length > 0;) await jobs.shift()();
  busy--;
}

// `call` takes a time limit, and says whether it had its answer.
async function follow(config, steps, acts) {
  for (const step of steps) {
    const task = () => follow(config, step.steps, acts);
    await{
      ...acts,
      sleep: () => sleep(Math.random() * config.sleep_ms),
      cancel: () => acts.call(config.patience_ms),
      retry: async () => await acts.call(config.patience_ms) || acts.call(),
      start: () => void task(),
      queue: () => void (jobs.length < 64 && jobs.push(task) && busy < config.takers && takeJobs()),
      wait: () => Promise.race([task(), sleep(config.patience_ms)]),
    }[step.do]();
  }
}

module.exports = {follow};
