// Backlogs, and the links between a request and its jobs.
import {card, chip, el, link, table} from './dom.js';
import {clock, count, duration, rate, words} from './format.js';
import {evidenceChip} from './owners.js';
import {changed} from './route.js';

/** @type {(id: string, text: string) => HTMLElement} */
const requestLink = (id, text) => link(changed({request: id, step: '', kind: ''}), 'a', text);

/** @type {(workers: number) => string} */
const mean = (workers) => String(Number(workers.toPrecision(2)));

/** @type {(backlogs: Backlog[]|undefined) => HTMLElement|undefined} */
export function backlogTable(backlogs) {
  /** @type {(row: Backlog, text: (flow: Flow) => string) => import('./dom.js').Child} */
  const both = ({range, baseline}, text) => [text(range), el('div.muted', `was ${text(baseline)}`)];
  return backlogs && table(backlogs, {
           'Queue': row => [row.queue, el('div.muted', `for ${row.tier}`)],
           'Backlog': ({began_ns, ended_ns}) =>
               ended_ns ? `${clock(began_ns)} to ${clock(ended_ns)}` : `Since ${clock(began_ns)}`,
           '>Longest wait': row => duration(row.peak_wait_ns),
           '>Waiting': row => count(row.range.waiting),
           '>Made': row => both(row, flow => rate(flow.made_per_second)),
           '>Begun': row => both(row, flow => rate(flow.started_per_second)),
           '>Busy workers': row => both(row, flow => `${mean(flow.busy)} of ${mean(flow.workers)}`),
           'What changed': ({changes, examples}) =>
               [changes.map(({change}) => words(change)).join(', '),
                examples.length > 0 && el('div', requestLink(examples[0], 'Open a long job'))],
         });
}

/** @type {Record<string, string>} */
const NO_PRODUCER = {
  not_seen: 'No traced host was seen to enqueue it.',
  too_old: 'It was enqueued before the oldest results, or by an untraced host.',
  host_absent: 'That time was stored without some host, which may have enqueued it.',
  alike: 'Its message looks the same as others.',
  no_request: 'It was enqueued outside any request, or by one that has not ended.',
};

/** @type {(job: Graph) => import('./dom.js').Child} */
export const producerLine = ({queue, queued_ns, producer, producer_evidence, ...job}) =>
    queue !== undefined &&
    el('p', typeof queued_ns === 'number' && `It waited ${duration(queued_ns)} in ${queue}. `,
       producer ? [requestLink(producer, 'Open the request that made it'), ' '] :
                  NO_PRODUCER[job.producer_missing ?? ''],
       producer_evidence && evidenceChip(producer_evidence),
       job.redelivered && chip('warn', 'Redelivered'));

/** @type {(request: Graph) => HTMLElement|undefined} */
export const jobsCard = ({jobs, messages = 0}) => jobs &&
    card('Jobs that it made',
         table(jobs, {
           'Job': job => job.id ? requestLink(job.id, job.id) : words(job.state),
           'Queue': job => job.queue,
           '>Waited': job => job.queued_ns !== null && duration(job.queued_ns),
           'Link': job => job.evidence && evidenceChip(job.evidence),
         }),
         messages > jobs.length && el('p.muted', `and ${count(messages - jobs.length)} more`));
