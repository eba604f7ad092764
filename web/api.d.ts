// The parts of docs/api.md that the page reads.

// Debian ships these without their types.
declare const d3: any;
declare const dagre: any;
// Only in a saved file.
declare var savedAnswers: Record<string, Listed<any>>|undefined;

type Counts = Record<string, number>;

interface Listed<Row> {
  rows: Row[];
  note: string;
}

interface Process {
  host: string|null;
  thread: string|null;
  tid: number|null;
  task?: number;
  unit?: string;
  inner_pid?: number;
  function?: string;
}

interface Holder extends Process {
  pid: number|null;
  doing: string;
  syscall?: string;
}

interface Owner extends Process {
  tier: string|null;
  reason?: string;
  leads_to?: {tier: string, host: string|null, kind: string};
  kind: string;
  lock: string|null;
  lock_name?: string;
  peer?: string;
  syscall?: string;
  holder: Holder|null;
  ns: number;
}

interface Routed extends Owner {
  route: string[];
}

interface Change {
  baseline: number;
  range: number;
}

interface Stack {
  frames: string;
  baseline_ns: number;
  range_ns: number;
}

interface Effect extends Owner {
  share: number;
  text: string;
}

interface Cause extends Effect {
  examples: string[];
  via: Effect[];
  evidence?: string;
  endpoint?: string;
  calls?: Change&{tier: string | null};
  stacks?: Stack[];
  holder_stacks?: Stack[];
  open_hops?: number;
  open_ns?: number;
}

interface Period {
  from_ns: number;
  to_ns: number;
}

interface Side extends Period {
  requests: number;
  incomplete: number;
  latency_ns: number;
}

interface EndpointSide {
  requests: number;
  per_second: number;
  failed: number;
  latency_ns: number;
}

interface EndpointRow {
  endpoint: string;
  range: EndpointSide;
  baseline: EndpointSide;
}

interface OtherRise extends Period {
  incident?: string;
  ended_ns: number|null;
  entry: string|null;
  endpoint: string|null;
  text: string;
  verdict?: string;
}

interface Cost extends Cause, Period {
  gain_ns: number|null;
  percentile: number;
  latency_ns: number;
  requests: number;
}

interface Launch {
  tier: string;
  host: string;
  at_ns: number;
}

interface CallSums {
  calls: number;
  per_second: number;
  failed: number;
  refused: number;
  unseen: number;
  p50_ns: number;
  p99_ns: number;
  slowest?: string;
  slowest_failed?: string;
}

interface Edge extends CallSums, Period {
  caller: string|null;
  callee: string;
  traced: boolean|null;
  operation?: string|null;
  of_callee: CallSums;
}

interface Incident extends Period {
  incident: string;
  link: string;
  state: string;
  began_ns: number;
  ended_ns: number|null;
  entry: string|null;
  verdict: string;
}

interface Flow {
  made_per_second: number;
  started_per_second: number;
  workers: number;
  busy: number;
  waiting: number;
}

interface Backlog {
  queue: string;
  tier: string;
  began_ns: number;
  ended_ns: number|null;
  peak_wait_ns: number;
  changes: {change: string}[];
  examples: string[];
  range: Flow&Period;
  baseline: Flow;
}

interface MadeJob {
  id: string|null;
  state: string;
  queue: string;
  queued_ns: number|null;
  evidence: string|null;
}

interface Why {
  backlogs?: Backlog[];
  of_requests?: {verdict: string};
  incident?: string;
  peers?: number;
  front?: string[];
  origin?: string;
  hung: number;
  state?: string;
  endpoint?: string|null;
  began_ns?: number|null;
  ended_ns?: number|null;
  at_ns?: number;
  stopped?: {entry: string, since_ns: number, per_second: number};
  doubts?: string[];
  failures?: Change&{host: string | null, ended_ns: number|null}|null;
  endpoints?: EndpointRow[];
  others?: OtherRise[];
  entry: string|null;
  verdict: string;
  percentile: number;
  entries: string[];
  final: boolean;
  coverage: number;
  rise_ns: number;
  range: Side;
  baseline: Side;
  causes: Cause[];
  lost_events: number|null;
  waiting_for: string[];
  sealed_without: string[];
  absent_hosts: number;
  note: string|null;
}

interface Column {
  failed: number;
  start_ns: number;
  final: boolean;
  requests: number;
  p50_ns: number|null;
  p90_ns: number|null;
  p99_ns: number|null;
  cells: [number, number, number][];  // From, to and count.
}

interface Heatmap extends Period {
  step_ns: number;
  failed: number;
  started: Launch[];
  oldest_ns: number;
  newest_ns: number;
  final_before_ns: number;
  stored_before_ns: number;
  live: boolean;
  requests: number;
  entry: string|null;
  entries: {entry: string}[];
  columns: Column[];
}

interface ByteRange {
  connection: string;
  position: number;
  bytes: number;
}

interface Stretch extends Owner {
  offset_ns: number;
}

interface Ending {
  failed?: boolean;
  outcome?: string;
  code?: string;
  operation?: string;
}

interface Hop extends Ending {
  unit?: string;
  endpoint?: string;
  host: string;
  tier: string;
  parent: number|null;
  call: number|null;
  evidence: string;
  client: string|null;
  server: string|null;
  start_mono_ns: number;
  end_mono_ns: number;
  offset_ns: number;
  doubts?: string[];
  link: ByteRange;
  threads: {thread: string, tid: number}[];
  calls: (ByteRange&Ending&{answered: boolean, server: string|null})[];
  segments: (Stretch&{call: number | null})[];
}

interface Step extends Stretch {
  holder_evidence: 'release'|'wake'|'switch'|'arrival'|'unreleased'|null;
  hop: number;
  segment: number;
  behind?: (Owner&{evidence: string, edge: 'wake'|'write'})[];
}

interface Graph {
  queue?: string;
  queued_ns?: number|null;
  producer?: string|null;
  producer_evidence?: string|null;
  producer_missing?: string;
  redelivered?: boolean;
  messages?: number;
  jobs?: MadeJob[];
  id: string;
  endpoint?: string;
  failed?: boolean;
  trace_id?: string;
  request_id?: string;
  forwarded_for?: string;
  start_ns: number;
  latency_ns: number;
  certainty: 'complete'|'likely'|'doubtful';
  complete: boolean;
  origin?: string;
  doubts?: string[];
  final: boolean;
  events: number;
  tiers: Counts;
  hops: Hop[];
  blame: Owner[];
  mostly?: {kind: string, host: string|null, ns: number};
  path: Step[];
}

interface Audit {
  acknowledged: number;
  in_graphs: number;
  unmatched: Counts;
  open: number;
  lost: Counts;
  balanced: boolean;
}

interface Stitcher {
  address: string;
  live: boolean;
  draining: boolean;
  disk_full: boolean;
  owned: number;
  followed: number;
  events: number;
  memory_bytes: number;
  memory_limit: number;
  disk_bytes: number;
  disk_limit: number;
}

interface Host {
  host: string;
  state: string;
  owner: string|null;
  follower: string|null;
  slowed: boolean;
  copies: number;
  lag_ns: number|null;
  silent_ns: number|null;
  acknowledged: number;
  bytes_per_second: number;
  lost: Counts;
  blind: string[];
}

interface Status {
  now_ns: number;
  copies: number;
  meta_store_reachable: boolean;
  meta_store_writable: boolean;
  overloaded: boolean;
  repairing: boolean;
  results_lost: boolean;
  final_before_ns: number|null;
  stored_before_ns: number|null;
  nodes: Stitcher[];
  hosts: Host[];
}
