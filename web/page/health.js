// What is wrong with the cluster itself, for every view that shows live results.
import {ask, askStatus} from './api.js';
import {el, link} from './dom.js';
import {count, duration, moment, someOf} from './format.js';
import {changed} from './route.js';
import {slot} from './slot.js';

export const STALE_NS = 6e9;
export const BEHIND_NS = 3e9;

/** @type {(host: Host) => boolean} */
export const isBehind = (host) => (host.lag_ns ?? 0) > BEHIND_NS;

/**
 * Too few stitchers are up to take or copy anything.
 * @param {Status} status
 */
export function isCrippled({nodes, copies}) {
  const live = nodes.filter(node => node.live).length;
  return live < copies || 2 * live <= nodes.length;
}

/**
 * A host also falls behind when the cluster cannot take its events. That is not its fault.
 * @type {(host: Host, status: Status) => boolean}
 */
export function waitsForCluster(host, status) {
  const live = status.nodes.filter(node => node.live).map(node => node.address);
  return isBehind(host) &&
      (isCrippled(status) || !!host.slowed || host.state === 'recovering' ||
       [host.owner, host.follower].some(node => node && !live.includes(node)));
}

/**
 * The furthest behind first.
 * @param {Status} status
 */
export const lateHosts = (status) =>
    status.hosts.filter(host => isBehind(host) && !waitsForCluster(host, status))
        .sort((a, b) => (b.lag_ns ?? 0) - (a.lag_ns ?? 0))
        .map(({host}) => host);

/** @param {Status|null} status */
export function clusterBanners(status) {
  if (!status) return [];
  const down = status.nodes.filter(node => !node.live).map(node => node.address);
  const stalled = status.hosts.some(host => waitsForCluster(host, status));
  return [
    down.length > 0 &&
        el('div.banner.bad',
           `${count(down.length)} of ${count(status.nodes.length)} stitchers ${
               down.length > 1 ? 'are' : 'is'} down: ${someOf(down)}.`,
           stalled && ' Hosts are keeping their events until the cluster takes them again.'),
    !status.meta_store_reachable ?
        el('div.banner.bad', 'etcd cannot be reached. Results stay provisional until it is back.') :
        status.meta_store_writable === false &&
            el('div.banner.bad',
               'etcd takes no writes, and may be full. Results stay provisional until it does.'),
    status.results_lost && el('div.banner.bad', 'Every copy of some final results is gone.'),
    status.overloaded && down.length === 0 &&
        el('div.banner.warn', 'The stitchers cannot keep up, so results are late.'),
  ];
}

/** @typedef {Pick<Heatmap, 'live'|'oldest_ns'|'newest_ns'>} Extent */

/**
 * How old the newest result is, if that is more than usual. The browser's clock may be wrong.
 * @type {(extent: Extent, status: Status|null) => number}
 */
export function staleness({live, oldest_ns, newest_ns}, status) {
  const awaited = live || status?.hosts.some(host => host.state === 'silent');
  const age = awaited && status && newest_ns > oldest_ns ? status.now_ns - newest_ns : 0;
  return age > STALE_NS ? age : 0;
}

/** @type {(extent: Extent|undefined, status: Status|null) => import('./dom.js').Leaf[]} */
export function healthBanners(extent, status) {
  const age = extent ? staleness(extent, status) : 0;
  const ended =
      status && extent && !extent.live && age === 0 && extent.newest_ns > extent.oldest_ns;
  const fleet = link(changed({view: 'fleet'}), 'a.way-out', 'See the fleet');
  return [
    ...clusterBanners(status),
    age > 0 && el('div.banner.warn', `Not live: the newest result is ${duration(age)} old.`, fleet),
    ended &&
        el('div.banner.warn',
           `Not live: no host is sending, so nothing is known since ${moment(extent.newest_ns)}.`,
           fleet),
  ];
}

/**
 * Puts those banners above a view, also when the cluster's trouble keeps the view from an answer.
 * @type {(view: import('./main.js').View) => import('./main.js').View}
 */
export function withHealth(view) {
  const banners = slot(el('div.view'), healthBanners);
  /** @param {AbortSignal} signal */
  async function check(signal) {
    const extent = ask('extent', {}, signal).catch(() => undefined);
    banners.show(...await Promise.all([extent, askStatus(signal)]));
  }
  return {
    title: view.title,
    element: el('div.view', banners.element, view.element),
    refresh: async (signal) => (await Promise.all([view.refresh(signal), check(signal)]))[0]
  };
}
