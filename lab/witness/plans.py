"""The rounds: each one's cluster, load and faults."""

from dataclasses import dataclass, field, replace

from lab.witness.hosts import SILENCE_LIMIT


@dataclass(frozen=True)
class Round:
    nodes: int
    flags: tuple[str, ...]
    hosts: int
    rate: int
    hold_back: int = 0  # With 0, `stitch replay` sends; else `stitch-lab fleet`.
    spools: tuple[str, ...] = ()  # A real collector for each size.
    disks: int = 1000  # How many may be harmed.
    expires: bool = False  # Whether the disks are too small to keep everything.
    # A round's repr seeds its faults. These stay out of it, so that old seeds keep their meaning.
    faults: tuple[str, ...] = field(default=(), repr=False)  # More; a + joins those at once.
    tls: bool = field(default=False, repr=False)
    slow_node: bool = field(default=False, repr=False)  # The first stitcher gets one core.
    file_systems: tuple[str, ...] = field(default=(), repr=False)  # One for each stitcher.
    fleet_flags: tuple[str, ...] = field(default=(), repr=False)
    crowd: tuple[str, ...] = field(default=(), repr=False)  # For `stitch-lab crowd`, as the load.
    opening: tuple[str, ...] = field(default=(), repr=False)  # Faults that come first, in order.
    apart: bool = field(default=False, repr=False)  # Each host has a replay of its own.
    upgrade: bool = field(default=False, repr=False)  # It begins on an earlier release.
    watched: bool = field(default=False, repr=False)  # Whether it must go on during faults.
    fake_clocks: bool = field(default=False, repr=False)
    silent_callers: bool = field(default=False, repr=False)  # Whether they are tried.
    asks_of_hosts: bool = field(default=False, repr=False)  # With `why --host`.
    zones: int = field(default=0, repr=False)  # The stitchers are dealt into so many.
    speed: int = field(default=1, repr=False)  # Above 1, the load is that much of the past.
    wait: int = field(default=90, repr=False)  # Seconds of --wait-for-hosts.
    exports: bool = field(default=False, repr=False)  # Whether `otlp --follow` runs.
    jobs: bool = field(default=False, repr=False)  # With it, the load is that of `Shop`.
    die_every: float = field(default=0, repr=False)  # With it, the load is that of `client`.

    @property
    def memory(self) -> int:
        (flag,) = (flag for flag in self.flags if flag.startswith("--memory="))
        return int(flag.removeprefix("--memory=").removesuffix("M")) << 20


ROOMY = ("--memory=256M", "--keep-events=1h")
ROUNDS = {
    "replay": Round(3, ROOMY, hosts=8, rate=15_000),
    "live": Round(4, ROOMY, hosts=6, rate=15_000, hold_back=3, spools=("64M", "16K")),
    "one_disk": Round(5, ROOMY, hosts=6, rate=8_000, disks=1),
    "overload": Round(
        3, ("--memory=64M", "--disk=12M"), hosts=8, rate=40_000, hold_back=15, expires=True
    ),
    # The rates of these two make writes large enough to pass by the page cache.
    "power": Round(
        3,
        ROOMY,
        hosts=4,
        rate=150_000,
        disks=0,
        faults=("power_cut", "power_cut_all") * 8,
        file_systems=("ext4", "xfs", "ext4"),
    ),
    "tls": Round(
        4,
        ROOMY,
        hosts=6,
        rate=100_000,
        faults=("flaky", "flaky", "drain", "etcd_recover") * 2,
        tls=True,
        slow_node=True,
    ),
    # Small requests fill many pages. The incident is a rise of about a second.
    "lists": Round(
        4,
        ("--memory=544M", "--keep-events=1h"),
        hosts=4,
        rate=8_000,
        faults=("hoard", "hoard+kill", "kill_replay", "kill_replay+kill") * 3,
        fleet_flags=("--shape=lean", "--incident-from=0.5", "--incident-to=0.508"),
        silent_callers=True,
    ),
    # Its recordings have old dates, so only the clocks can date its results.
    "crowd": Round(
        3,
        ("--memory=64M", "--keep-events=1h"),
        hosts=6,
        rate=0,
        crowd=("--threads=1000", "--calls=30", "--request=40s"),
        faults=("wrong_clock", "wrong_clock+kill") * 3,
        fake_clocks=True,
    ),
    "clocks": Round(
        3,
        ROOMY,
        hosts=4,
        rate=8_000,
        hold_back=1,
        spools=("64M",),
        faults=("wrong_clock", "wrong_clock", "uncallable", "etcd_pause") * 3
        + tuple(f"wrong_clock+{kind}" for kind in ("kill", "cut_off", "kill_two", "kill_all")) * 2,
        watched=True,
        fake_clocks=True,
    ),
    "hosts": Round(
        3,
        (*ROOMY, f"--silence-limit={SILENCE_LIMIT}s"),
        hosts=4,
        rate=8_000,
        hold_back=1,
        spools=("64M", "32M"),
        disks=1,  # Killed streams are counted in their raw batches.
        faults=("retire", "retire+kill", "kill_collector", "kill_collector+kill") * 4
        + ("silence",) * 3,
        watched=True,
    ),
    "churn": Round(
        3,
        (*ROOMY, f"--silence-limit={SILENCE_LIMIT}s"),
        hosts=4,
        rate=8_000,
        hold_back=1,
        spools=("64M", "32M"),
        disks=1,
        opening=("replace", "double", "deaths+kill", "replace+kill_all", "double+kill_all"),
        faults=("replace", "replace+kill", "replace+etcd_pause", "double+kill", "deaths") * 4,
        watched=True,
    ),
    # The fleet holds back only a callee. Here callers are late too.
    "previews": Round(
        3,
        ROOMY,
        hosts=6,
        rate=30_000,
        apart=True,
        opening=("late_tier", "late_host", "late_tier+kill", "late_tier+kill_all"),
        faults=("late_host", "late_tier", "late_host+kill", "late_tier+kill", "late_tier+pause")
        * 4,
    ),
    # Windows have so many requests that previews assemble only a sample.
    "samples": Round(
        3,
        ("--memory=544M", "--keep-events=1h"),
        hosts=3,
        rate=42_000,
        fleet_flags=("--shape=lean",),
        apart=True,
        opening=("late_host", "late_host+kill", "late_host", "late_tier"),
        faults=("late_host", "late_tier", "late_host+kill", "late_host+pause") * 4,
    ),
    # Every stitcher links, so each fault hits a linker. Without its residue the join skips ahead.
    "linkers": Round(
        5,
        (*ROOMY, "--linker-size=4K"),
        hosts=9,
        rate=3_000,
        fleet_flags=("--shape=real",),
        apart=True,
        opening=("late_tier+kill_two", "mute+etcd_pause", "drain", "late_host+kill_all"),
        faults=("late_tier+kill_two", "late_host+split", "mute+etcd_pause", "one_way+etcd_pause")
        * 4,
    ),
    # The slicers of these hosts alone need more than the stitchers have.
    "cap": Round(
        3,
        ("--memory=64M", "--keep-events=1h"),
        hosts=3,
        rate=0,
        crowd=("--threads=10000", "--request=30s"),
        opening=("kill", "hoard", "kill_two"),
        faults=("hoard", "hoard+kill") * 2,
    ),
    "zones": Round(
        6,
        (*ROOMY, "--linker-size=4K"),
        hosts=9,
        rate=3_000,
        hold_back=1,
        spools=("64M",),
        fleet_flags=("--shape=real",),
        zones=3,
        opening=("zone_kill", "zone_wipe", "zone_cut_off", "zone_pause", "zone_wipe+late_host"),
        faults=("zone_kill+etcd_kill", "zone_wipe+kill", "zone_cut_off+late_host", "zone_wipe") * 5,
        watched=True,
    ),
    # Tasks are given out twice, and disks are repaired while a late host holds up the seal.
    "stragglers": Round(
        5,
        (*ROOMY, "--linker-size=4K"),
        hosts=9,
        rate=8_000,  # Enough requests for causes to come from a sample.
        fleet_flags=("--shape=real",),
        apart=True,
        opening=("straggle", "straggle+kill", "late_tier+straggle", "wipe+late_tier+straggle"),
        faults=("straggle+kill", "straggle+straggle", "late_repair", "wipe+straggle+late_host") * 5,
    ),
    # Faults come as streams begin to move. Callers are late while etcd cannot describe them.
    "moves": Round(
        5,
        (*ROOMY, "--linker-size=4K"),
        hosts=12,
        rate=5_000,
        fleet_flags=("--shape=real",),
        apart=True,
        asks_of_hosts=True,
        opening=("leave+kill", "leaver_dies", "join+wipe", "late_tier+etcd_pause+kill_two")
        + ("leave+wipe", "joiner_dies", "leave+kill_all", "join+cut_off"),
        faults=("leave+pause", "leave+split", "leave+etcd_pause", "join+kill_two", "join+kill") * 8,
    ),
    # Graphs expire and summaries are thinned all through the faults.
    "thinning": Round(
        4,
        ("--memory=256M", "--keep-events=1s", "--keep-graphs=10s", "--thin-after=20s"),
        hosts=6,
        rate=200,
        fleet_flags=("--shape=real", "--incident-from=0.3", "--incident-to=0.32"),
        expires=True,
        speed=30,
    ),
    "plague": Round(
        4,
        ("--memory=512M", "--linker-size=16K", f"--silence-limit={SILENCE_LIMIT}s"),
        hosts=6,
        rate=10_000,
        die_every=0.4,
    ),
    # Hosts are silent for longer than the wait, and return with their events.
    "absences": Round(
        4,
        ROOMY,
        hosts=6,
        rate=3_000,
        fleet_flags=("--shape=real",),
        apart=True,
        wait=6,
        exports=True,
        opening=("absence", "absence+kill", "return+kill", "absence+absence", "absence+kill_all"),
        faults=("absence+wipe", "return+kill_all", "return+absence", "return+kill_two") * 4
        + ("absence+kill_exporter", "return+etcd_pause", "absence+retire_absent") * 4,
    ),
    # Etcd loses all its disks, or its latest writes.
    "amnesia": Round(
        3,
        ROOMY,
        hosts=6,
        rate=3_000,
        fleet_flags=("--shape=real",),
        apart=True,
        wait=6,
        exports=True,
        opening=("etcd_wipe", "etcd_roll_back", "etcd_wipe+kill", "absence+etcd_wipe"),
        faults=("etcd_roll_back+kill", "etcd_wipe+pause", "absence+etcd_roll_back") * 4
        + ("return+etcd_roll_back", "etcd_wipe+kill_exporter", "etcd_roll_back+cut_off") * 4,
    ),
    # Other programs fill the file systems, for less time than may cost results.
    "full": Round(
        3,
        ROOMY,
        hosts=6,
        rate=8_000,
        apart=True,
        exports=True,
        disks=0,
        file_systems=("ext4", "xfs", "ext4"),
        opening=("fill", "fill_all", "fill+kill", "fill_all+kill_all", "fill_all+late_host"),
        faults=("fill", "fill+fill", "fill_all", "fill_all+kill", "fill_all+kill_two") * 4,
    ),
    # Real collectors trace a queue. Its first backlog comes before any of them is harmed.
    "jobs": Round(
        3,
        ROOMY,
        hosts=5,
        rate=0,
        jobs=True,
        wait=12,
        exports=True,
        opening=("kill", "etcd_pause", "wipe", "kill_all", "cut_off", "late_host", "kill_two")
        + ("etcd_wipe", "pause", "mute", "no_acks", "kill", "absence", "kill_any", "return+kill"),
        faults=("absence", "kill_any", "absence+kill", "kill_any+kill", "etcd_roll_back") * 2,
    ),
    "upgrade": Round(3, ROOMY, hosts=6, rate=15_000, spools=("64M",), disks=1, upgrade=True),
}
ROUNDS["throng"] = replace(ROUNDS["crowd"], crowd=("--threads=2500", "--calls=30", "--request=40s"))
ROUNDS["rush"] = replace(ROUNDS["cap"], crowd=("--threads=10000", "--request=10s"))
