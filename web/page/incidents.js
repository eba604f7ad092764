// Lists of incidents. Each leads to its own verdict.
import {ask, askList} from './api.js';
import {card, chip, el, field, form, link} from './dom.js';
import {caveat} from './find.js';
import {clock, day, typedRange} from './format.js';
import {changed, go} from './route.js';
import {slot} from './slot.js';

const MOST_SHOWN = 20;

/** @type {(incident: Incident, live: boolean) => HTMLElement} */
function row(incident, live) {
  const {began_ns, ended_ns, entry, state, verdict} = incident;
  const began = `${day(began_ns)} ${clock(began_ns)}`;
  const when = ended_ns ? `${began} to ${clock(ended_ns)}` : `Since ${began}`;
  return el(
      'li', link(incident.link, 'a', when), ' ',
      chip(live && !ended_ns ? 'bad' : 'plain', `${state} at ${entry}`), ' ', verdict);
}

/** @type {(incidents: Incident[], live: boolean) => import('./dom.js').Child} */
export const incidentList = (incidents, live) => incidents.length > 0 &&
    card('Incidents',
         el('ul.incidents', incidents.slice(-MOST_SHOWN).reverse().map(each => row(each, live))),
         incidents.length > MOST_SHOWN &&
             el('p.muted', `${incidents.length - MOST_SHOWN} earlier ones are left out.`));

/** @type {(listed: Listed<Incident>, live: boolean) => import('./dom.js').Child} */
const wholeList = ({rows, note}, live) =>
    [caveat(note),
     rows.length > 0 ? el('ul.incidents', rows.map(each => row(each, live)).reverse()) :
                       el('p.muted', 'No incident was found.')];

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function incidentsView(route) {
  const {range, percentile, entry, endpoint, front} = route;
  const filters =
      ['percentile', 'entry', 'endpoint']
          .filter(name => route[name])
          .map(name => link(changed({[name]: ''}), 'a.button', `Only ${name} ${route[name]} ✕`));
  const list = slot(el('div'), wholeList);
  const choice = form(
      'form.fields', go, field('Range (UTC)', 'range', typedRange(range ?? ''), 'the latest week'),
      field('Front', 'front', front, 'worked out'), el('button', 'Show'), filters);

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    const [listed, extent] = await Promise.all([
      askList('incidents', {range, percentile, entry, endpoint, front}, signal),
      ask('extent', {range}, signal)
    ]);
    list.show(listed, extent.live && extent.to_ns >= extent.newest_ns);
    return true;
  }
  return {title: 'Incidents', element: card('Incidents', choice, list.element), refresh};
}
