"""Installs the package outside the checkout, and runs the example from that installation."""

import os
import subprocess
import sys
import tomllib
from pathlib import Path
from xml.etree import ElementTree

import pytest
from support import TIMEOUT_SECONDS, wait_until

PACKAGE = Path(__file__).parents[1]
CHECKOUT = PACKAGE.parents[1]

# Debian 12 has the oldest Python and the oldest protobuf that the package allows.
OLDEST_PYTHON = "/usr/bin/python3"


def run_command(*command, **options):
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
    subprocess.run(command, check=True, env=environment, **options)


@pytest.fixture(scope="module")
def release_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    run_command(PACKAGE / "package", directory / "clients/python")
    return directory


def find_wheel(release_directory):
    (wheel,) = release_directory.glob("clients/python/*.whl")
    return wheel


def create_git_url(release_directory):
    git = ["git", "-C", release_directory, "-c", "user.name=t", "-c", "user.email=t@invalid"]
    run_command(*git, "init", "--quiet")
    run_command(*git, "add", "clients/python/pyproject.toml", "clients/python/src")
    run_command(*git, "commit", "--quiet", "--no-verify", "--no-gpg-sign", "--message=Add")
    return f"git+{release_directory.as_uri()}#subdirectory=clients/python"


def test_version_is_that_of_the_release():
    version = ElementTree.parse(CHECKOUT / "pom.xml").findtext("{*}version")
    assert tomllib.loads((PACKAGE / "pyproject.toml").read_text())["project"]["version"] == version


@pytest.mark.parametrize(
    ("get_source", "python"),
    [(find_wheel, sys.executable), (create_git_url, sys.executable), (find_wheel, OLDEST_PYTHON)],
    ids=["wheel", "git", "oldest-protobuf"],
)
def test_example_runs(get_source, python, release_directory, tmp_path, endpoints, namespace, name):
    has_protobuf = subprocess.run(["env", python, "-c", "import google.protobuf"]).returncode == 0
    if not has_protobuf and os.environ.get("CI") != "true":
        pytest.skip(f"{python} has no protobuf")
    options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--target", tmp_path]
    run_command(sys.executable, "-m", "pip", "install", *options, get_source(release_directory))
    assert (tmp_path / "viewstamp/py.typed").exists()
    assert (tmp_path / "viewstamp/_proto/wire_pb2.pyi").exists()

    with subprocess.Popen(
        [python, CHECKOUT / "examples/python/native_worker.py", "worker", name],
        cwd=tmp_path,
        env={"PYTHONPATH": tmp_path, "VIEWSTAMP_ENDPOINTS": endpoints},
        stdout=subprocess.PIPE,
        text=True,
    ) as worker:
        try:
            wait_until(lambda: len(namespace.list(f"progress/{name}/").entries) == 6)
        finally:
            worker.terminate()
        output = worker.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert worker.returncode == 0
    assert (output.count("acquired"), output.count("release_requested")) == (6, 6)
    assert namespace.get_leader(f"{name}/0") is None
