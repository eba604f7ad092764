// What is wrong with the cluster itself, for every view that shows live results.
import {el} from './dom.js';
import {count, someOf} from './format.js';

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
