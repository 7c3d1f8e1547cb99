"""Withdraw patients, import further ones and pause sites during a record, as the hospitals' officers do."""

import json
import random
import threading
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, Node
from events import CHANGES_FILE_NAME, EventLog, JsonObject, get_time_ms

CHANGING_SITE_COUNT = 6
LIMITED_SITE_SHARE = 0.03
LIMITED_BUDGET_POINTS = 300
WITHDRAWN_PATIENT_COUNT = 20
ADDED_ROW_COUNT = 10
PAUSE_SECONDS = 6


class Officers:
    """The changing sites have about the median size. The smallest sites get a limit that the load exhausts."""

    def __init__(self, cluster: Cluster, log: EventLog, record_directory: Path, seed: int) -> None:
        self.cluster, self.log, self.record_directory, self.generator = cluster, log, record_directory, random.Random(seed)
        self.case_files = {site: Path(cluster.manifest["cases_dir"], site.region, f"{site.name}.csv") for site in cluster.sites}
        sites = sorted(cluster.sites, key=lambda site: self.case_files[site].stat().st_size)
        self.changing_sites = sites[len(sites) // 2:][:min(CHANGING_SITE_COUNT, len(sites) // 4)]
        self.limited_sites = sites[:max(round(LIMITED_SITE_SHARE * len(sites)), 1)]
        self.import_count = 0
        (record_directory / CHANGES_FILE_NAME).touch()

    def run_site_command(self, site: Node, *arguments: str | Path) -> str:
        return self.cluster.run_until_success("site", *arguments, "--config", site.config_file)

    def lower_limits(self) -> None:
        for site in self.limited_sites:
            self.run_site_command(site, "budget", f"--limit={LIMITED_BUDGET_POINTS}")

    def change_evidence(self, site: Node, change: JsonObject, *arguments: str | Path) -> None:
        start = get_time_ms()
        self.run_site_command(site, *arguments)
        with (self.record_directory / CHANGES_FILE_NAME).open("a") as file:
            print(json.dumps(change | {"site": site.name, "start": start, "end": get_time_ms()}), file=file)

    def withdraw_patients(self, site: Node) -> None:
        rows = self.case_files[site].read_text().splitlines()[1:]
        patient_ids = sorted({row.partition(",")[0] for row in self.generator.sample(rows, WITHDRAWN_PATIENT_COUNT)})
        self.change_evidence(site, {"withdrawn": patient_ids}, "withdraw", *patient_ids)

    def import_patients(self, site: Node) -> None:
        """Add rows of a site that does not change, each as a new patient."""
        self.import_count += 1
        donor = self.generator.choice([other for other in self.cluster.sites if other not in self.changing_sites])
        # The last two rows are promisecheck's probe patients, of whom a site must have no more.
        rows = self.generator.sample(self.case_files[donor].read_text().splitlines()[1:-2], ADDED_ROW_COUNT)
        added_rows = "".join(row.replace(",", f"-{self.import_count}-{index},", 1) + "\n" for index, row in enumerate(rows))
        path = self.record_directory / f"export-{self.import_count}.csv"
        path.write_text(self.case_files[site].read_text() + added_rows)
        self.change_evidence(site, {"case_file": str(path)}, "import", path)
        self.case_files[site] = path

    def pause_site(self, site: Node, stop: threading.Event) -> None:
        self.run_site_command(site, "pause")
        start = get_time_ms()
        stop.wait(PAUSE_SECONDS)
        self.log.write_event("policy", {"site": site.name, "start": start, "end": get_time_ms()})
        self.run_site_command(site, "enable")

    def change_sites(self, stop: threading.Event) -> None:
        actions: list[Callable[[Node], None]] = [self.withdraw_patients, self.import_patients, lambda site: self.pause_site(site, stop)]
        action_count = 0
        while not stop.wait(2):
            with self.log.catch_failure("site/command"):
                actions[action_count % len(actions)](self.generator.choice(self.changing_sites))
            action_count += 1
