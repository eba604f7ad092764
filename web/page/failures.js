// The share of requests that failed in each of a heat map's columns.
import {cssPercent, el, set, styled} from './dom.js';
import {clock, count, share} from './format.js';

/** @type {(map: Heatmap) => import('./dom.js').Child} */
export function failureChart({columns, from_ns, to_ns, step_ns, failed, requests}) {
  const failing = columns.filter(column => column.failed > 0);
  if (failing.length === 0) return false;
  const most = d3.max(failing.map(column => column.failed / column.requests));
  const bars = failing.map(({start_ns, failed, requests}) => {
    const title = `${clock(start_ns)}: ${count(failed)} of ${count(requests)} failed`;
    return styled(set(el('i'), {title}), {
      left: cssPercent((start_ns - from_ns) / (to_ns - from_ns)),
      width: cssPercent(step_ns / (to_ns - from_ns)),
      height: cssPercent(failed / requests / most)
    });
  });
  return el(
      'div.failures', el('div', bars),
      el('small', `Failures: ${count(failed)} of ${count(requests)} requests, and at most `,
         `${share(most)} at a time`));
}
