// What a saved file shows in place of main.js: one verdict, and the requests that came with it.
import {ask, askList} from './api.js';
import {card, el, fill, link} from './dom.js';
import {failureChart} from './failures.js';
import {requestList} from './find.js';
import {days, during} from './format.js';
import {HeatmapChart, heatmapKey} from './heatmap.js';
import {requestView} from './request.js';
import {currentRoute} from './route.js';
import {tierMap} from './tiers.js';
import {causes, endpoints, periodOf, verdict} from './verdict.js';

const main = /** @type {HTMLElement} */ (document.querySelector('main'));

/** @param {Why} why */
async function overview(why) {
  const map = {...await ask('heatmap', {}), live: false};
  const blame = (await askList('blame', {})).rows;
  const slowest = (await askList('requests', {})).rows;
  const chart = new HeatmapChart(() => {});
  chart.show(map, {baseline: why.baseline, range: periodOf(why)});
  return el(
      'div.view', verdict(why, map, []),
      card('Latency', chart.element, failureChart(map), heatmapKey()),
      (why.causes.length > 0 || !!why.backlogs) &&
          card(why.causes.length > 0 ? 'Causes of the rise' : 'Backlogs', causes(why, false)),
      card('Tiers', tierMap(blame, why, why.range.requests, '')),
      !!why.endpoints?.length && card('Endpoints', endpoints(why.endpoints)),
      slowest.length > 0 && card('Slowest requests in the range', requestList(slowest)));
}

async function request() {
  const view = requestView(currentRoute());
  await view.refresh(new AbortController().signal);
  return view.element;
}

async function show() {
  /** @type {Why} */
  const why = await ask('why', {});
  const inside = !!currentRoute().request;
  const body = await (inside ? request() : overview(why))
                   .catch(error => el('div.banner.bad', error.message));
  const time = `${days(periodOf(why))} ${during(periodOf(why))} UTC`;
  document.title = `${time} · stitch`;
  fill(
      main,
      el('div.banner.plain', `Saved verdict for ${time}.`,
         inside && link('#', 'a.way-out', 'Back to the verdict')),
      body);
  // No other question can be asked here.
  for (const anchor of main.querySelectorAll('a:not([href="#"], [href*="request="])'))
    anchor.removeAttribute('href');
}

addEventListener('hashchange', show);
show();
