// A differential flame graph: where a cause's time was spent, and which of that is new.
import {cssPercent, el, set, styled} from './dom.js';
import {duration} from './format.js';

const LEAST_PART = 0.005;

/**
 * @typedef {{name: string, baseline_ns: number, range_ns: number, callees: Map<string, Frame>}}
 * Frame
 */

/** @type {(name: string) => Frame} */
const newFrame = (name) => ({name, baseline_ns: 0, range_ns: 0, callees: new Map()});

/** @param {Stack[]} stacks */
function merge(stacks) {
  const root = newFrame('');
  for (const {frames, baseline_ns, range_ns} of stacks) {
    const path = [root];
    for (const name of frames.split(';')) {
      const {callees} = path[path.length - 1];
      const frame = callees.get(name) ?? newFrame(name);
      callees.set(name, frame);
      path.push(frame);
    }
    for (const frame of path) {
      frame.baseline_ns += baseline_ns;
      frame.range_ns += range_ns;
    }
  }
  return root;
}

/** @type {(caller: Frame, whole: number) => HTMLElement} */
function calleesOf(caller, whole) {
  const shown = [...caller.callees.values()]
                    .filter(frame => frame.range_ns > LEAST_PART * whole)
                    .sort((a, b) => a.name.localeCompare(b.name));
  return el('div.callees', shown.map(frame => {
    const change =
        (frame.range_ns - frame.baseline_ns) / Math.max(frame.range_ns, frame.baseline_ns);
    const was = frame.range_ns === frame.baseline_ns ? '' : `, was ${duration(frame.baseline_ns)}`;
    const title = `${frame.name}: ${duration(frame.range_ns)} a request${was}`;
    const background = `color-mix(in srgb, var(--${change > 0 ? 'bad' : 'accent'}) ${
        Math.round(45 * Math.abs(change))}%, var(--inset))`;
    const box = set(styled(el('div.frame', frame.name), {background}), {title});
    return styled(
        el('div', box, calleesOf(frame, whole)),
        {width: cssPercent(frame.range_ns / caller.range_ns)});
  }));
}

/**
 * @param {Stack[]} stacks
 * @param {string} caption
 */
export function flameGraph(stacks, caption) {
  const root = merge(stacks);
  return root.range_ns > 0 &&
      el('div.flame',
         el('small', caption, ' Callers above callees. Width is time in the range',
            root.range_ns !== root.baseline_ns && '; red rose since the baseline, and blue fell',
            '.'),
         calleesOf(root, root.range_ns));
}
