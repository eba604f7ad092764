"""A real systemd with only the package's units, in its own namespaces, root folder and cgroup."""


import os
import shutil
import signal
import time
from pathlib import Path

from lab.rig.programs import output
from tests.live.support.script import DIR, ROOT, STITCH, log, need, run, spawn, until


PACKAGING = ROOT / "packaging"
BOOT = r"""
echo $$ > $CG/cgroup.procs
exec unshare --cgroup --mount --pid --ipc --uts --fork --kill-child sh -ec '
mount --bind root root; cd root
mount -t overlay overlay -o ro,lowerdir=../package:/usr usr
mount -t proc proc proc; mount --bind proc/sys proc/sys; mount -o remount,bind,ro proc/sys
mount -t sysfs -o ro sysfs sys; mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs dev; mount -t tmpfs -o mode=755 tmpfs run
cp -a /dev/null /dev/zero /dev/full /dev/random /dev/urandom /dev/tty dev; mkdir dev/pts dev/shm
mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts; ln -s pts/ptmx dev/ptmx
pivot_root . old; umount -l /old; mount --make-rshared /
exec setpriv --bounding-set=-sys_time,-sys_module,-sys_boot env -i container=other \
  SYSTEMD_UNIT_PATH=/etc/units:/run/systemd/transient \
  /lib/systemd/systemd --system --unit=basic.target --log-target=null'
"""


class Machine:
    def __init__(self):
        folders = "usr proc sys dev run old tmp var/tmp var/lib home log opt"
        for folder in *folders.split(), "etc/units/service.d", "etc/stitch":
            Path("root", folder).mkdir(parents=True)
        for name in "bin", "sbin", "lib", "lib64":
            os.symlink(f"usr/{name}", f"root/{name}")
        Path("package/bin").mkdir(parents=True)
        shutil.copy(STITCH, "package/bin/stitch")
        output(
            "sh",
            "-ec",
            f"""chmod 1777 root/tmp root/var/tmp
          cp -a /etc/ld.so.cache /etc/alternatives root/etc
          cp {PACKAGING}/*.service root/etc/units; cp {PACKAGING}/stitch.toml root/etc/stitch
          cd root/etc; echo '127.0.0.1 localhost' > hosts; echo 'hosts: files' > nsswitch.conf
          printf 'root:x:0:0::/:/bin/sh\\nshop:x:1000:1000::/:/bin/sh\\n' > passwd
          printf 'root:x:0:\\nshop:x:1000:\\n' > group
          for t in basic sysinit shutdown network; do
            printf '[Unit]\\nDefaultDependencies=no\\n' > units/$t.target; done
          for s in collect serve etcd; do mkdir units/stitch-$s.service.d
            printf "[Service]\\nStandardOutput=append:/log/$s\\n" \\
              > units/stitch-$s.service.d/log.conf; done""",
        )
        self.cgroup = Path(f"/sys/fs/cgroup/unified/units-{Path(DIR).name}")
        self.cgroup.mkdir()
        self.boot = spawn(["sh", "-ec", BOOT], "systemd", env=os.environ | {"CG": str(self.cgroup)})
        until((self.cgroup / "init.scope/cgroup.procs").exists, 20, "systemd")
        time.sleep(1)
        self.pid = int(Path(f"/proc/{self.boot.pid}/task/{self.boot.pid}/children").read_text())
        shutil.copy(PACKAGING / "stitch.sysusers", "root/opt")
        need(self.sh("systemd-sysusers - < /opt/stitch.sysusers").returncode == 0, "sysusers")

    def sh(self, line):
        return run(
            "nsenter",
            "-t",
            self.pid,
            "-m",
            "-p",
            "-i",
            "-u",
            "env",
            "-u",
            "STITCH_CONFIG",
            "sh",
            "-c",
            line,
        )

    def show(self, line):
        done = self.sh(line)
        log(f"$ {line} -> {done.returncode}\n{done.stdout}{done.stderr}")
        return done

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.kill(self.pid, signal.SIGKILL)
        self.boot.wait()
        for below, _, _ in os.walk(self.cgroup, topdown=False):
            os.rmdir(below)
