"""Tests of the three-dimensional model's input and output files, with --reference."""

import re
import subprocess
from dataclasses import dataclass, field, replace
from pathlib import Path

import netCDF4
import numpy as np
import pytest

from harness import get_program

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
LEVITUS = DATA_DIRECTORY / "levitus_climatology.cdf"
RANDOM = np.random.default_rng(1)
SHAPE = (3, 10, 12)


@dataclass(frozen=True)
class ClimatologyFile:
    """Each variable is indexed by depth, latitude and longitude, and has its units."""

    variables: dict = field(default_factory=lambda: {"thetao": (TEMPERATURE, "degC"), "so": (SALINITY, "psu")})
    depths: tuple = (0, 500, 4000)
    depth_attributes: dict = field(default_factory=lambda: {"units": "m"})
    latitudes: tuple = tuple(range(-90, 91, 20))
    dimensions: str = "zyx"

    def replace_variable(self, name, values, units):
        return replace(self, variables=self.variables | {name: (values, units)})

    def write_file(self, path):
        coordinates = {"t": ([0, 1], {"units": "days since 2000-01-01"}), "z": (self.depths, self.depth_attributes),
                       "y": (self.latitudes, {"units": "degrees_north"}),
                       "x": (range(0, 360, 30), {"units": "degrees_east"})}
        with netCDF4.Dataset(path, "w") as dataset:
            for name, (values, attributes) in coordinates.items():
                dataset.createDimension(name, len(values))
                dataset.createVariable(name, "f8", [name])[:] = list(values)
                dataset[name].setncatts(attributes)
            for name, (values, units) in self.variables.items():
                variable = dataset.createVariable(name, "f8", list(self.dimensions), fill_value=-999)
                variable[:], variable.units = values, units
        return path


TEMPERATURE = RANDOM.integers(0, 3, SHAPE) + np.array([20, 8, 1])[:, None, None]
SALINITY = 34 + RANDOM.integers(0, 4, SHAPE) / 4
CLIMATOLOGY = ClimatologyFile()


def run_model(directory, *options, levels=4, steps=3):
    command = [get_program("floe-ocean"), "--reference", f"--relief={DATA_DIRECTORY / 'etopo120.cdf'}",
               f"--winds={DATA_DIRECTORY / 'coads_climatology.cdf'}", f"--steps={steps}", "--output=out.nc",
               *([f"--levels={levels}"] if levels is not None else []), *options]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)


def run_with_files(directory, *files, options=()):
    paths = [file.write_file(directory / f"climatology{index}.nc") for index, file in enumerate(files)]
    return run_model(directory, *(f"--climatology={path}" for path in paths), *options)


def get_digest(result):
    match = re.fullmatch(r"sha256=([0-9a-f]{64}) steps_per_second=[0-9.]+\n", result.stdout)
    assert result.returncode == 0 and match, result
    return match[1]


def map_values(function, **changes):
    variables = {name: (function(values), units) for name, (values, units) in CLIMATOLOGY.variables.items()}
    return replace(CLIMATOLOGY, variables=variables, **changes)


@pytest.fixture(scope="module")
def expected_digest(tmp_path_factory):
    return get_digest(run_with_files(tmp_path_factory.mktemp("expected"), CLIMATOLOGY))


ENCODINGS = {
    "kelvin": [CLIMATOLOGY.replace_variable("thetao", TEMPERATURE + 273.15, "K")],
    "mass fraction": [CLIMATOLOGY.replace_variable("so", SALINITY / 1000, "kg kg-1")],
    "kilometres": [replace(CLIMATOLOGY, depths=(0, 0.5, 4), depth_attributes={"units": "km"})],
    "ascending heights": [map_values(np.flipud, depths=(-4000, -500, 0),
                                     depth_attributes={"units": "m", "positive": "up"})],
    "depth last": [map_values(np.transpose, dimensions="xyz")],
    "two records": [map_values(lambda values: np.stack([values - 1, values + 1]), dimensions="tzyx")],
    "empty last level": [map_values(lambda values: np.concatenate([values, np.full((1, 10, 12), -999)]),
                                    depths=(0, 500, 4000, 5000))],
    "two files": [replace(CLIMATOLOGY, variables={"s_an": (SALINITY, "1e-3")}),
                  replace(CLIMATOLOGY, variables={"t_an": (TEMPERATURE, "degrees_celsius")})],
}


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_encoding_does_not_change_the_result(tmp_path, expected_digest, encoding):
    assert get_digest(run_with_files(tmp_path, *ENCODINGS[encoding])) == expected_digest


def test_variables_may_be_named(tmp_path, expected_digest):
    file = replace(CLIMATOLOGY, variables={"a": (TEMPERATURE, "degC"), "b": (SALINITY, "psu")})
    assert "set --temperature-variable to one of [a, b]" in run_with_files(tmp_path, file).stderr
    options = ["--temperature-variable=a", "--salinity-variable=b"]
    assert get_digest(run_with_files(tmp_path, file, options=options)) == expected_digest


def test_digest_covers_the_tracers(tmp_path, expected_digest):
    saltier = CLIMATOLOGY.replace_variable("so", SALINITY + 1, "1")
    assert get_digest(run_with_files(tmp_path, saltier)) != expected_digest


@pytest.mark.parametrize("file, message", [
    (replace(CLIMATOLOGY, variables={"thetao": (TEMPERATURE, "degC")}), "set --salinity-variable"),
    (CLIMATOLOGY.replace_variable("thetao", TEMPERATURE, "degF"), "has units 'degf'; expected degC or K"),
    (CLIMATOLOGY.replace_variable("thetao", TEMPERATURE + 273, "degC"), "not possible in sea water"),
    (CLIMATOLOGY.replace_variable("thetao", np.full(SHAPE, np.inf), "degC"), "not possible in sea water"),
    (CLIMATOLOGY.replace_variable("so", SALINITY / 1000, "1"), "give a mass fraction the units kg/kg"),
    (CLIMATOLOGY.replace_variable("so", np.full(SHAPE, -999), "psu"), "variable so has no value at its top level"),
    (map_values(lambda values: values[0], dimensions="yx"), "has no depth dimension"),
    (replace(CLIMATOLOGY, depth_attributes={"units": "sigma"}), "expected a depth in m"),
    (replace(CLIMATOLOGY, depth_attributes={"units": "m", "positive": "up"}), "heights above the surface"),
    (replace(CLIMATOLOGY, depths=(0, 4000, 500)), "coordinate z is not monotonic"),
    (replace(CLIMATOLOGY, depths=(0, 500, np.nan)), "has a depth of nan"),
    (replace(CLIMATOLOGY, latitudes=tuple(range(0, 91, 10))), "does not cover the relief's ocean"),
], ids=lambda value: value if isinstance(value, str) else "")
def test_bad_file_is_refused_with_its_cause(tmp_path, file, message):
    result = run_with_files(tmp_path, file)
    assert result.returncode == 1 and message in result.stderr and not (tmp_path / "out.nc").exists()


@pytest.mark.parametrize("options, levels, exit_code, message", [
    ([], 4, 2, "--levels requires --climatology"),
    ([f"--climatology={LEVITUS}"], None, 2, "--climatology requires --levels"),
    ([f"--climatology={LEVITUS}"], 0, 2, "not an integer from 1 to 500"),
    ([f"--climatology={LEVITUS}"], 501, 2, "not an integer from 1 to 500"),
    ([f"--climatology={LEVITUS}", "--refine=300000"], 500, 1, "--levels 500 the model needs"),
    (["--climatology=absent.nc"], 4, 1, "absent.nc"),
])
def test_bad_option_is_refused(tmp_path, options, levels, exit_code, message):
    result = run_model(tmp_path, *options, levels=levels)
    assert result.returncode == exit_code and message in result.stderr


def read_totals(path):
    """Returns the volume, heat and salt in the output."""
    with netCDF4.Dataset(path) as dataset:
        areas = np.cos(np.radians(dataset["lat"][:])).astype("f4")[:, None] * (1 + dataset["eta"][0] / dataset["depth"])
        volumes = np.diff(dataset["interface"][:])[:, None, None] * areas
        return np.array([(volumes * values).sum() for values in [0 * dataset["so"][0] + 1, dataset["thetao"][0],
                                                                 dataset["so"][0]]])


def test_levitus_ocean_conserves_its_totals_and_has_a_circumpolar_current(tmp_path):
    get_digest(run_model(tmp_path, f"--climatology={LEVITUS}", levels=8, steps=0))
    initial_totals = read_totals(tmp_path / "out.nc")
    assert initial_totals[1:] / initial_totals[0] == pytest.approx([3.8, 34.72], abs=0.4)
    get_digest(run_model(tmp_path, f"--climatology={LEVITUS}", levels=8, steps=300))
    assert read_totals(tmp_path / "out.nc") == pytest.approx(initial_totals, rel=1e-12)
    with netCDF4.Dataset(tmp_path / "out.nc") as dataset:
        in_africa = np.argmin(abs(dataset["lat"][:]))
        thickness = np.minimum(dataset["depth"][:, 0], dataset["depth"][:, 1]).filled(0)
        transport = (dataset["u"][0, :in_africa, 0] * thickness[:in_africa]).sum() * 222e3
        assert 80e6 < transport < 250e6 and abs(dataset["uo"][:]).max() < 1


def test_digest_is_that_of_earlier_releases(tmp_path):
    result = run_model(tmp_path, f"--climatology={LEVITUS}", "--refine=2", levels=7)
    assert get_digest(result) == "9dc3f39bf86063fd8685c5a0d31e05260ad5ef1bb0f9adfa952caab93fa9a951"
