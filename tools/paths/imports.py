#!/usr/bin/env python3
"""Times `site check` and `site import` on one random cohort in each export format.

Usage: imports.py SITE_CONFIG OUTPUT_DIRECTORY PATIENT_COUNT...

SITE_CONFIG is the node.toml of a local cluster's site. Each import uses a copy of it with an empty data_dir.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

RUN_COUNT = 3
CANCER_TYPES = ["LUAD", "COAD", "IDC", "PAAD", "PRAD", "SKCM", "HGSOC", "BLCA", "STAD", "GB"]
DRUGS = {"cisplatin": "platinum", "docetaxel": "taxane", "osimertinib": "egfr_inhibitor", "olaparib": "parp_inhibitor"}
GENES = ["TP53", "KRAS", "PIK3CA", "EGFR", "APC", "BRAF"] + [f"ZNF{number}" for number in range(100, 494)]
OUTCOMES = ["Complete response", "Partial response", "Stable disease", "Progressive disease"]


class Patient(NamedTuple):
    id: str
    cancer_type: str
    stage: str
    drug: str
    outcome: str
    variants: list[tuple[str, str]]


def generate_patients(patient_count: int) -> list[Patient]:
    """Returns patients with 1 to 8 variants each, whose genes and codons have Zipf-like frequencies."""
    source = random.Random(patient_count)
    weights = [1 / rank for rank in range(1, len(GENES) + 1)]
    return [
        Patient(f"p{index}", source.choices(CANCER_TYPES, weights[: len(CANCER_TYPES)])[0], source.choice(["II", "III", "IV", "IV"]),
                source.choice(list(DRUGS)), source.choice(OUTCOMES),
                [(gene, f"R{10 + int(source.paretovariate(0.5)) % 900}H") for gene in source.choices(GENES, weights, k=source.randint(1, 8))])
        for index in range(patient_count)
    ]


def write_csv(path: Path, patients: list[Patient]) -> None:
    rows = [f"{p.id},{p.cancer_type},{p.stage},,{p.drug},{p.outcome},{';'.join(map(':'.join, p.variants))}\n" for p in patients]
    path.write_text("patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n" + "".join(rows))


def write_study(path: Path, patients: list[Patient]) -> None:
    path.mkdir()
    tables = {
        "clinical_patient": ["PATIENT_ID\tSTAGE\tTHERAPY\tOUTCOME"] + [f"{p.id}\t{p.stage}\t{p.drug}\t{p.outcome}" for p in patients],
        "clinical_sample": ["SAMPLE_ID\tPATIENT_ID\tONCOTREE_CODE"] + [f"t{p.id}\t{p.id}\t{p.cancer_type}" for p in patients],
        "mutations": ["Hugo_Symbol\tTumor_Sample_Barcode\tHGVSp_Short"] + [f"{g}\tt{p.id}\tp.{c}" for p in patients for g, c in p.variants],
        "cna": ["Hugo_Symbol" + "".join(f"\tt{p.id}" for p in patients)] + [gene + "\t0" * len(patients) for gene in GENES],
    }
    for name, rows in tables.items():
        (path / f"data_{name}.txt").write_text("\n".join(rows) + "\n")


def build_concept(code: str, display: str = "") -> dict[str, Any]:
    return {"coding": [{"system": "http://terminology.example/codes", "code": code, "display": display}]}


def build_resources(patient: Patient) -> list[tuple[str, dict[str, Any]]]:
    """Returns the type and members of a diagnosis, 6 doses, a stage, a status, the variants and 10 laboratory results."""

    def build_observation(code: str, date: str, value: dict[str, Any], **members: Any) -> tuple[str, dict[str, Any]]:
        return "Observation", {"status": "final", "code": build_concept(code), "effectiveDateTime": date, "valueCodeableConcept": value, **members}

    return [
        ("Condition", {"code": build_concept(patient.cancer_type)}),
        build_observation("21908-9", "2020-01-02", build_concept("stage", patient.stage)),
        build_observation("97509-4", "2020-07-01", build_concept("status", patient.outcome)),
        *[("MedicationAdministration", {"status": "completed", "effectiveDateTime": f"2020-0{month}-10",
                                        "medicationCodeableConcept": {"text": patient.drug}}) for month in range(1, 7)],
        *[build_observation("69548-6", "2020-01-05", build_concept("LA9633-4", "Present"), component=[
            {"code": build_concept("48018-6"), "valueCodeableConcept": build_concept("HGNC:1", gene)},
            {"code": build_concept("48005-3"), "valueCodeableConcept": build_concept(f"NP_1.1:p.{change}")}]) for gene, change in patient.variants],
        *[build_observation("718-7", "2020-02-01", build_concept("N", "Normal"))] * 10,
    ]


def write_fhir(path: Path, patients: list[Patient]) -> None:
    path.mkdir()
    files = {name: (path / f"{name}.ndjson").open("w") for name in ["Condition", "Observation", "MedicationAdministration"]}
    for patient in patients:
        for index, (name, members) in enumerate(build_resources(patient)):
            resource = {"resourceType": name, "id": f"{patient.id}-{index}", "subject": {"reference": f"Patient/{patient.id}"}, **members}
            print(json.dumps(resource, separators=(",", ":")), file=files[name])
    for file in files.values():
        file.close()


def measure_command(arguments: list[str | Path], data_directory: Path) -> str:
    """Runs oncopool RUN_COUNT times, and returns its range of times, its peak memory and its first line."""
    durations, peak_kib = [], 0
    for _ in range(RUN_COUNT):
        shutil.rmtree(data_directory, ignore_errors=True)
        start = time.monotonic()
        result = subprocess.run(["/usr/bin/time", "-f", "%M", "oncopool", *arguments], capture_output=True, text=True)
        durations.append(time.monotonic() - start)
        if result.returncode != 0:
            sys.exit(result.stdout + result.stderr)
        peak_kib = max(peak_kib, int(result.stderr.split()[-1]))
    return f"{min(durations):.2f} to {max(durations):.2f} s, {peak_kib / 1024:.0f} MiB: {result.stdout.splitlines()[0]}"


def main() -> None:
    site_directory, output_directory = Path(sys.argv[1]).resolve().parent, Path(sys.argv[2]).resolve()
    output_directory.mkdir()
    data_directory, config, mapping = (output_directory / name for name in ["data", "node.toml", "mapping.toml"])
    with config.open("w") as file:
        for line in Path(sys.argv[1]).read_text().splitlines():
            key, _, value = line.partition(" = ")
            if key == "data_dir":
                line = f"{key} = '{data_directory}'"
            elif key.endswith(("_file", "_dir")):
                line = f"{key} = '{site_directory / value[1:-1]}'"
            print(line, file=file)
    mapping.write_text("version = 1\n" + "".join(f"drugs.{drug} = '{therapy}'\n" for drug, therapy in DRUGS.items())
                       + "".join(f"diagnoses.{code} = '{code}'\n" for code in CANCER_TYPES))
    for patient_count in map(int, sys.argv[3:]):
        patients = generate_patients(patient_count)
        for name, write_export in [("csv", write_csv), ("cbioportal", write_study), ("fhir", write_fhir)]:
            export = output_directory / f"{name}-{patient_count}"
            write_export(export, patients)
            size_mb = sum(map(os.path.getsize, export.iterdir() if export.is_dir() else [export])) / 1e6
            for command in (["check"], ["import", "--config", str(config)]):
                summary = measure_command(["site", *command, "--mapping", mapping, export], data_directory)
                print(f"{export.name} ({size_mb:.1f} MB) {command[0]}: {summary}", flush=True)


if __name__ == "__main__":
    main()
