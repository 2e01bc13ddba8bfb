"""Tests of the floe-ocean program's files, messages and exit codes, with --reference."""

import re
import subprocess
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest

from harness import get_program

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
LONGITUDES = np.arange(2.5, 360, 5)
LATITUDES = np.arange(-87.5, 90, 5)


@dataclass(frozen=True)
class InputFile:
    """The contents of a NetCDF file. Each variable is indexed by latitude and longitude."""

    variables: dict[str, Any]
    attributes: dict[str, Any]
    longitudes: Any = field(default_factory=lambda: LONGITUDES)
    latitudes: Any = field(default_factory=lambda: LATITUDES)
    longitude_units: str = "degrees_east"
    latitude_units: str = "degrees_north"
    data_type: str = "f4"
    is_transposed: bool = False
    extra_dimensions: tuple[tuple[str, int], ...] = ()
    file_format: str = "NETCDF4"

    def map_values(self, function: Any, **changes: Any) -> "InputFile":
        return replace(self, variables={name: function(values) for name, values in self.variables.items()}, **changes)

    def select_columns(self, indices: Any, longitudes: Any) -> "InputFile":
        return self.map_values(lambda values: values[:, indices], longitudes=longitudes)

    def write_file(self, path: Path) -> None:
        with netCDF4.Dataset(path, "w", format=self.file_format) as dataset:
            for name, values, units in [("x", self.longitudes, self.longitude_units),
                                        ("y", self.latitudes, self.latitude_units)]:
                dataset.createDimension(name, len(values))
                dataset.createVariable(name, "f8", [name])[:] = values
                dataset[name].units = units
            for name, length in self.extra_dimensions:
                dataset.createDimension(name, length)
            dimensions = [name for name, _ in self.extra_dimensions] + list("xy" if self.is_transposed else "yx")
            for name, values in self.variables.items():
                variable = dataset.createVariable(name, self.data_type, dimensions)
                variable.set_auto_maskandscale(False)
                variable[:] = np.broadcast_to(values.T if self.is_transposed else values, variable.shape)
                variable.setncatts(self.attributes)


RANDOM = np.random.default_rng(1)
SHAPE = (len(LATITUDES), len(LONGITUDES))
HEIGHTS = 125.0 * RANDOM.integers(-40, 10, SHAPE)
RELIEF = InputFile({"elevation": HEIGHTS}, {"units": "m"})
WINDS = InputFile({"u10": RANDOM.integers(-9, 9, SHAPE), "v10": RANDOM.integers(-9, 9, SHAPE)}, {"units": "m s**-1"})


def run_program(directory: Path, *arguments: str, **options: Any) -> "subprocess.CompletedProcess[str]":
    options = {"relief": "relief.nc", "winds": "winds.nc", "steps": 30, "output": "out.nc"} | options
    command = [str(get_program("floe-ocean")), *arguments]
    for name, value in options.items():
        command += [] if value is None else [f"--{name.replace('_', '-')}", str(value)]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)


def run_model(directory: Path, relief: InputFile = RELIEF, winds: InputFile = WINDS,
              **options: Any) -> "subprocess.CompletedProcess[str]":
    for file, name, units in [(relief, "relief.nc", "m"), (winds, "winds.nc", "m/s")]:
        if not any(key.lower() == "units" for key in file.attributes):
            file = replace(file, attributes=file.attributes | {"units": units})
        file.write_file(directory / name)
    return run_program(directory, "--reference", **options)


def get_digest(result: "subprocess.CompletedProcess[str]") -> str:
    match = re.fullmatch(r"sha256=([0-9a-f]{64}) steps_per_second=[0-9.]+\n", result.stdout)
    assert result.returncode == 0 and match, result
    return match[1]


@pytest.fixture(scope="module")
def expected_digest(tmp_path_factory: pytest.TempPathFactory) -> str:
    return get_digest(run_model(tmp_path_factory.mktemp("expected")))


COLUMNS = np.arange(len(LONGITUDES))
ENCODINGS = {
    "longitudes from -180": lambda file: file.select_columns(np.roll(COLUMNS, 36), LONGITUDES - 180),
    "longitudes that jump": lambda file: file.select_columns(np.roll(COLUMNS, 9), np.roll(LONGITUDES, 9)),
    "descending longitudes": lambda file: file.select_columns(COLUMNS[::-1], LONGITUDES[::-1]),
    "duplicate wrap column": lambda file: file.select_columns([*COLUMNS, 0], [*LONGITUDES, 362.5]),
    "degrees west": lambda file: replace(file, longitudes=-LONGITUDES, longitude_units="degrees_west"),
    "deg_west": lambda file: replace(file, longitudes=-LONGITUDES, longitude_units="deg_west"),
    "west to east": lambda file: replace(file, longitude_units="degrees_west_east"),
    "south to north": lambda file: replace(file, latitude_units="degrees south to north"),
    "deg_south": lambda file: replace(file, latitudes=-LATITUDES, latitude_units="deg_south"),
    "degree_S": lambda file: replace(file, latitudes=-LATITUDES, latitude_units="degree_S"),
    "degS": lambda file: replace(file, latitudes=-LATITUDES, latitude_units="degS"),
    "degreeS": lambda file: replace(file, latitudes=-LATITUDES, latitude_units="degreeS"),
    "DEGREES_N": lambda file: replace(file, latitude_units="DEGREES_N"),
    "capitalized attributes": lambda file: file.map_values(lambda values: values * 2,
                                                           attributes=file.attributes | {"Scale_Factor": 0.5}),
    "descending latitudes": lambda file: file.map_values(np.flipud, latitudes=LATITUDES[::-1]),
    "transposed": lambda file: replace(file, is_transposed=True),
    "single time and level": lambda file: replace(file, extra_dimensions=(("time", 1), ("level", 1))),
    "packed": lambda file: file.map_values(lambda values: (values - 100) * 2, data_type="i2",
                                           attributes=file.attributes | {"scale_factor": 0.5, "add_offset": 100.0}),
    "unsigned": lambda file: file.map_values(
        lambda values: (values + 32768).astype("u2").view("i2"), data_type="i2",
        attributes=file.attributes | {"_Unsigned": "true", "add_offset": -32768.0,
                                      "valid_range": np.array([1, 65000], "u2").view("i2")}),
    "numbers as text": lambda file: file.map_values(lambda values: values * 2,
                                                    attributes=file.attributes | {"scale_factor": "0.5"}),
}


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_encoding_does_not_change_the_result(tmp_path: Path, expected_digest: str, encoding: str) -> None:
    encode = ENCODINGS[encoding]
    assert get_digest(run_model(tmp_path, relief=encode(RELIEF))) == expected_digest
    assert get_digest(run_model(tmp_path, winds=encode(WINDS))) == expected_digest


@pytest.mark.parametrize("options", [
    {"relief": RELIEF.map_values(np.negative, attributes={"positive": "down"})},
    {"relief": RELIEF.map_values(np.negative), "relief_positive": "down"},
    {"relief": InputFile({"depth": -HEIGHTS}, {})},
    {"relief": InputFile({"depth": -HEIGHTS}, {"standard_name": "bathymetry"})},
    {"relief": RELIEF.map_values(np.negative, attributes={"positive": "downward"})},
    {"winds": WINDS.map_values(lambda values: values.astype("i1").view("u1"), data_type="u1",
                               attributes={"_Unsigned": "false"})},
    {"winds": WINDS.map_values(lambda values: values.astype("i2").view("u2"), data_type="u2",
                               attributes={"_Unsigned": "false"})},
    {"relief": InputFile({"Band1": HEIGHTS}, {}), "relief_variable": "Band1"},
    {"relief": RELIEF.map_values(lambda values: values / 1000, attributes={"units": "km"})},
    {"relief": InputFile({"z": np.where(HEIGHTS > 0, -1e34, HEIGHTS)}, {"missing_value": -1e34})},
    {"relief": InputFile({"z": np.where(HEIGHTS > 0, -999.9, HEIGHTS)}, {"missing_value": np.float32(-999.9)},
                         data_type="f8")},
    {"relief": InputFile({"z": np.where(HEIGHTS > 0, np.nan, HEIGHTS)}, {})},
    {"relief": InputFile({"z": np.where(HEIGHTS > 0, -32767, HEIGHTS)}, {}, data_type="i2")},
    {"relief": InputFile({"z": np.where(HEIGHTS > 0, -9999, HEIGHTS)}, {"valid_range": [-9000, 9000]})},
    {"relief": InputFile({"z": np.where(HEIGHTS > 0, -9999, HEIGHTS)}, {"valid_min": -5000})},
    {"relief": InputFile({"depth": np.where(HEIGHTS > 0, 9999, -HEIGHTS)}, {"valid_max": 5000})},
    {"relief": InputFile({"depth": np.where(HEIGHTS > 0, 65535, -HEIGHTS)}, {}, data_type="u2")},
    {"relief": InputFile({"z": np.where(HEIGHTS > 0, -20000, HEIGHTS * 2)},
                         {"scale_factor": 0.5, "valid_range": [-5000.0, 0.0]}, data_type="i2")},
    {"relief": InputFile({"depth": HEIGHTS}, {}), "relief_positive": "up"},
    {"winds": WINDS.map_values(lambda values: (values + 128).astype("u1").view("i1"), data_type="i1",
                               attributes={"add_offset": -128.0, "valid_range": np.array([0, 254], "i2")})},
    {"winds": WINDS.map_values(lambda values: values * 100, attributes={"units": "cm/s"})},
    {"winds": WINDS.map_values(lambda values: values * 100, attributes={"Units": "cm/s"})},
    {"winds": replace(WINDS, attributes={"UNITS": "cm/s", "units": "m/s", "Units": "cm/s"})},
    {"winds": replace(WINDS, extra_dimensions=(("time", 2),))},
    {"winds": WINDS.map_values(lambda values: values * 100, attributes={"units": ""}), "wind_units": "cm/s"},
    {"relief": RELIEF.map_values(lambda values: values / 1000, attributes={"units": ""}), "relief_units": "km"},
    {"winds": replace(WINDS, variables=dict(zip("ab", WINDS.variables.values()))),
     "eastward_wind_variable": "a", "northward_wind_variable": "b"},
])
def test_convention_does_not_change_the_result(tmp_path: Path, expected_digest: str, options: dict[str, Any]) -> None:
    assert get_digest(run_model(tmp_path, **options)) == expected_digest


def test_stress_gives_the_result_of_the_equivalent_wind(tmp_path: Path, expected_digest: str) -> None:
    speed = np.hypot(*WINDS.variables.values())
    stress = WINDS.map_values(lambda values: 1.22 * 1.3e-3 * speed * values, attributes={"units": "Pa"}, data_type="f8")
    assert get_digest(run_model(tmp_path, winds=stress, stress_positive="down")) == expected_digest


def test_wind_components_in_two_files(tmp_path, expected_digest):
    RELIEF.write_file(tmp_path / "relief.nc")
    for name, values in WINDS.variables.items():
        replace(WINDS, variables={name: values}).write_file(tmp_path / f"{name}.nc")

    def run_with_winds(*names):
        return run_program(tmp_path, "--reference", *(f"--winds={name}.nc" for name in names), winds=None)

    assert get_digest(run_with_winds("u10", "v10")) == get_digest(run_with_winds("v10", "u10")) == expected_digest
    assert "both of the --winds files" in run_with_winds("u10", "u10").stderr
    assert "neither of the --winds files has a variable for --northward" in run_with_winds("u10", "relief").stderr
    assert run_with_winds("u10", "v10", "v10").returncode == 2


def test_digest_is_that_of_earlier_releases(tmp_path):
    for refinement in (None, 1):
        result = run_program(tmp_path, "--reference", relief=DATA_DIRECTORY / "etopo120.cdf",
                             winds=DATA_DIRECTORY / "coads_climatology.cdf", refine=refinement)
        assert get_digest(result) == "270c041b7a0fbfa736ffeceab15137a251e3f33e9ddf6299be0f0701c46dc125"


@pytest.mark.parametrize("refinement", [2, 3])
def test_refined_run_approximates_the_same_flow(tmp_path, refinement):
    latitudes, longitudes = np.meshgrid(np.radians(LATITUDES), np.radians(LONGITUDES), indexing="ij")
    relief = InputFile({"elevation": np.where(longitudes < 0.3, 100, 300 * np.cos(longitudes) - 4000)}, {})
    winds = InputFile({"u10": 8 * np.cos(2 * latitudes), "v10": 5 * np.sin(longitudes)}, {})
    fields = []
    for factor in (1, refinement):
        get_digest(run_model(tmp_path, relief, winds, refine=factor, steps=0))
        with netCDF4.Dataset(tmp_path / "out.nc") as dataset:
            step_count = round(86400 / dataset.time_step_seconds)
        get_digest(run_model(tmp_path, relief, winds, refine=factor, steps=step_count))
        with netCDF4.Dataset(tmp_path / "out.nc") as dataset:
            fields.append({name: dataset[name][:].filled(0) for name in ("depth", "eta", "u", "v", "psi")})
    for name, expected in fields[0].items():
        assert np.linalg.norm(fields[1][name] - expected) < 0.3 * np.linalg.norm(expected), name


def test_regional_relief_across_the_prime_meridian_is_closed(tmp_path: Path) -> None:
    relief = RELIEF.select_columns(np.arange(-6, 6), np.arange(-27.5, 30, 5))
    get_digest(run_model(tmp_path, relief=relief))
    with netCDF4.Dataset(tmp_path / "out.nc") as dataset:
        np.testing.assert_array_equal(dataset["lon"][:], relief.longitudes)
        np.testing.assert_array_equal(dataset["depth"][:].filled(0), -relief.variables["elevation"][3:-3].clip(max=0))
        assert dataset["u"][0, :, 0].any() and not dataset["u"][0, :, -1].any()


@pytest.mark.parametrize("options, exit_code, message", [
    ({"relief": InputFile({"Band1": HEIGHTS}, {})}, 1, "set --relief-variable to one of [Band1]"),
    ({"relief_variable": "absent"}, 1, "--relief-variable absent: no such variable"),
    ({"relief_variable": "x"}, 1, "no latitude dimension"),
    ({"relief": RELIEF.map_values(np.abs)}, 1, "--relief-positive down"),
    ({"relief": RELIEF.map_values(lambda values: values * 100)}, 1, "check its units and _FillValue"),
    ({"relief": InputFile({"depth": HEIGHTS}, {})}, 1, "sign of variable depth is ambiguous"),
    ({"relief": InputFile({"depth": HEIGHTS}, {"positive": "down"})}, 1, "sign of variable depth is ambiguous"),
    ({"relief": InputFile({"bathymetry": -HEIGHTS}, {})}, 1, "sign of variable bathymetry is ambiguous"),
    ({"relief": InputFile({"depth": -HEIGHTS}, {}).select_columns(COLUMNS[:9], LONGITUDES[:9])}, 1, "is ambiguous"),
    ({"relief": InputFile({"z": -HEIGHTS[:, :9]}, {"standard_name": "bathymetry"}, LONGITUDES[:9])}, 1, "is ambiguous"),
    ({"relief": replace(RELIEF, attributes={"positive": "true"})}, 1, "has positive = 'true'"),
    ({"winds": InputFile(dict(zip("uv", WINDS.variables.values())), {"standard_name": "sea_water_velocity"})},
     1, "set --eastward-wind-variable"),
    ({"relief": replace(RELIEF, attributes={"scale_factor": "half"})}, 1, "scale_factor of variable elevation"),
    ({"relief": replace(RELIEF, attributes={"valid_range": 1})}, 1, "has 1 values; expected 2"),
    ({"winds": InputFile(dict(zip(["taux", "tauy"], WINDS.variables.values())), {})}, 1, "taux is a stress"),
    ({"relief": replace(RELIEF, attributes={"units": "K"})}, 1, "has units 'k'"),
    ({"relief": replace(RELIEF, longitude_units="m")}, 1, "dimension x of variable elevation"),
    ({"relief": replace(RELIEF, latitudes=90 * np.sin(np.radians(LATITUDES)))}, 1, "not equally spaced"),
    ({"relief": replace(RELIEF, latitudes=np.abs(LATITUDES))}, 1, "y is not strictly monotonic"),
    ({"relief": replace(RELIEF, extra_dimensions=(("time", 2),))}, 1, "2 time records"),
    ({"winds": replace(WINDS, extra_dimensions=(("level", 3),))}, 1, "dimension level of variable u10 has length 3"),
    ({"winds": WINDS.map_values(lambda values: values * np.nan)}, 1, "no data over the relief's ocean"),
    ({"winds": WINDS.map_values(lambda values: values - 9999)}, 1, "check their units and _FillValue"),
    ({"relief": replace(RELIEF, attributes={"units": ""})}, 1, "set --relief-units"),
    ({"winds": replace(WINDS, attributes={"units": ""})}, 1, "set --wind-units"),
    ({"output": "absent/out.nc"}, 1, "output directory absent/: No such file"),
    ({"output": "out.png"}, 2, "--output"),
    ({"output": "relief.nc"}, 2, "is an input file"),
    ({"steps": None}, 2, "--steps is required"),
    ({"steps": -1}, 2, "--steps"),
    ({"steps": "1e3"}, 2, "--steps"),
    ({"refine": 0}, 2, "--refine"),
    ({"refine": 1.5}, 2, "--refine"),
    ({"refine": 10000}, 1, "but this machine has"),
    ({"refine": 100000}, 1, "but the space has"),
    ({"refine": 2**31 - 1}, 1, "rows or columns"),
    ({"max_latitude": 91}, 2, "--max-latitude"),
])
def test_bad_input_is_named(tmp_path: Path, options: dict[str, Any], exit_code: int, message: str) -> None:
    result = run_model(tmp_path, **options)
    assert (result.returncode, result.stdout) == (exit_code, "")
    assert message in result.stderr


@pytest.mark.parametrize("size, message", [(None, "No such file"), (3, "NetCDF"), (30000, "truncated")])
def test_damaged_file_is_named(tmp_path: Path, size: int | None, message: str) -> None:
    if size:
        (tmp_path / "relief.nc").write_bytes((DATA_DIRECTORY / "etopo120.cdf").read_bytes()[:size])
    result = run_program(tmp_path, "--reference")
    assert result.returncode == 1 and "relief.nc: " in result.stderr and message in result.stderr


@pytest.mark.parametrize("record_types", [[], ["i2"], ["i1", "f8"]])
@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"])
def test_classic_file_without_its_last_byte_is_refused(tmp_path, expected_digest, file_format, record_types):
    path = tmp_path / "relief.nc"
    replace(RELIEF, file_format=file_format).write_file(path)
    WINDS.write_file(tmp_path / "winds.nc")
    with netCDF4.Dataset(path, "a") as dataset:
        dataset.createDimension("record", None)
        for record_type in record_types:
            dataset.createVariable(record_type, record_type, ["record"])[:] = np.arange(4)
    assert get_digest(run_program(tmp_path, "--reference")) == expected_digest
    path.write_bytes(path.read_bytes()[:-1])
    result = run_program(tmp_path, "--reference")
    assert result.returncode == 1 and "truncated" in result.stderr


def test_upward_stress_has_the_opposite_sign(tmp_path):
    downward = WINDS.map_values(lambda values: (values + 0.5) / 64, attributes={"units": "Pa", "positive": "down"})
    upward = downward.map_values(np.negative, attributes={"units": "Pa", "positive": "up"})
    assert get_digest(run_model(tmp_path, winds=upward)) == get_digest(run_model(tmp_path, winds=downward))


@pytest.mark.parametrize("has_wind", [False, True])
def test_unmarked_stress_on_the_air_is_refused(tmp_path, has_wind):
    wind = np.outer(-np.cos(np.radians(4 * LATITUDES)), np.ones(len(LONGITUDES))) * (-1 if has_wind else 1)
    on_sea = InputFile({"TAUX": wind / 8, "TAUY": 0 * wind} | ({"U": wind} if has_wind else {}), {"units": "N/m2"})
    on_air = replace(on_sea, variables=on_sea.variables | {"TAUX": -wind / 8})
    result = run_model(tmp_path, winds=on_air)
    assert result.returncode == 1 and "set --stress-positive up" in result.stderr
    expected_digest = get_digest(run_model(tmp_path, winds=on_sea))
    assert get_digest(run_model(tmp_path, winds=on_air, stress_positive="up")) == expected_digest
    named = replace(on_air, attributes={"units": "Pa", "standard_name": "surface_upward_stress"})
    assert get_digest(run_model(tmp_path, winds=named)) == expected_digest


@pytest.mark.parametrize("south, north", [(26, 39), (0, 26)], ids=["outside both belts", "monsoon"])
def test_unmarked_regional_stress_is_refused(tmp_path, south, north):
    latitudes = np.linspace(south, north, 8)
    on_air = np.full((len(latitudes), len(LONGITUDES)), -0.1)
    winds = InputFile({"TAUX": on_air, "TAUY": 0 * on_air}, {"units": "Pa"}, latitudes=latitudes)
    result = run_model(tmp_path, winds=winds)
    assert result.returncode == 1 and "set --stress-positive up" in result.stderr
    assert run_model(tmp_path, winds=winds, stress_positive="up").returncode == 0


@pytest.mark.parametrize("units, exit_code", [("degrees", 0), ("DEGREES", 0), ("degs", 0), ("degrees_sud", 1),
                                              ("degrees (south positive)", 1)])
def test_degrees_in_an_unknown_direction_are_refused(tmp_path, expected_digest, units, exit_code):
    run_model(tmp_path, relief=replace(RELIEF, latitude_units=units))
    with netCDF4.Dataset(tmp_path / "relief.nc", "a") as dataset:
        dataset["y"].long_name = "latitude"
    result = run_program(tmp_path, "--reference")
    assert f"has units '{units}'" in result.stderr if exit_code else get_digest(result) == expected_digest


def test_stress_is_preferred_to_variables_that_may_be_currents(tmp_path):
    stress = InputFile({"taux": WINDS.variables["u10"] / 64, "tauy": WINDS.variables["v10"] / 64},
                       {"units": "Pa", "positive": "down"})
    expected_digest = get_digest(run_model(tmp_path, winds=stress))
    with netCDF4.Dataset(tmp_path / "winds.nc", "a") as dataset:
        for name in "uv":
            dataset.createVariable(name, "f4", ["y", "x"])[:] = 0.2
    assert get_digest(run_program(tmp_path, "--reference")) == expected_digest


def test_job_outside_floe_run_is_refused(tmp_path: Path) -> None:
    result = run_program(tmp_path)
    assert result.returncode == 1 and "floe run" in result.stderr


@pytest.mark.parametrize("minutes, column_count", [(120, 180), (60, 360), (40, 540), (20, 1080)])
def test_every_etopo_grid_is_periodic(tmp_path: Path, minutes: int, column_count: int) -> None:
    get_digest(run_program(tmp_path, "--reference", relief=DATA_DIRECTORY / f"etopo{minutes}.cdf",
                           winds=DATA_DIRECTORY / "coads_climatology.cdf", steps=2))
    with netCDF4.Dataset(tmp_path / "out.nc") as dataset:
        assert len(dataset["lon"]) == column_count and dataset["u"][0, :, -1].any()


def test_real_data_gives_the_subtropical_gyres(tmp_path: Path) -> None:
    get_digest(run_program(tmp_path, "--reference", relief=DATA_DIRECTORY / "etopo120.cdf",
                           winds=DATA_DIRECTORY / "coads_climatology.cdf", steps=10000))
    assert sorted(path.name for path in tmp_path.iterdir()) == ["out.nc", "out.png"]
    assert (tmp_path / "out.png").read_bytes().startswith(b"\x89PNG")
    with netCDF4.Dataset(tmp_path / "out.nc") as dataset:
        assert dataset.Conventions == "CF-1.8"
        longitudes = dataset["lon_u"][:]
        sverdrups = dataset["psi"][0, np.flatnonzero(dataset["lat_v"][:] == 26)[0]] / 1e6
        for west, east in [(122, 246), (280, 344)]:  # The North Pacific and the North Atlantic.
            section = sverdrups[(longitudes >= west) & (longitudes <= east)].compressed()
            assert 5 < section.max() - section[-1] < 60
            assert section.argmax() < len(section) / 2


def test_picture_does_not_replace_an_input(tmp_path: Path) -> None:
    RELIEF.write_file(tmp_path / "out.png")
    WINDS.write_file(tmp_path / "winds.nc")
    result = run_program(tmp_path, "--reference", relief="out.png")
    assert result.returncode == 2 and "'out.png' is an input file" in result.stderr


@pytest.mark.parametrize("mapping_name, exit_code", [("latitude_longitude", 0), ("rotated_latitude_longitude", 1)])
def test_only_a_geographic_grid_mapping_is_accepted(tmp_path: Path, mapping_name: str, exit_code: int) -> None:
    run_model(tmp_path, relief=replace(RELIEF, attributes={"grid_mapping": "CRS"}))
    with netCDF4.Dataset(tmp_path / "relief.nc", "a") as dataset:
        dataset.createVariable("CRS", "i4").grid_mapping_name = mapping_name
    result = run_program(tmp_path, "--reference")
    assert result.returncode == exit_code and ("grid mapping" in result.stderr) == bool(exit_code)


@pytest.mark.parametrize("displacement, exit_code", [(0, 0), (3, 1)])
def test_auxiliary_coordinates_must_match_the_axes(tmp_path: Path, displacement: int, exit_code: int) -> None:
    run_model(tmp_path, winds=replace(WINDS, attributes={"coordinates": "true_latitude"}))
    with netCDF4.Dataset(tmp_path / "winds.nc", "a") as dataset:
        variable = dataset.createVariable("true_latitude", "f8", ["y", "x"])
        variable[:] = LATITUDES[:, None] + displacement * np.cos(np.radians(LONGITUDES))
        variable.units = "degrees_north"
    result = run_program(tmp_path, "--reference")
    assert result.returncode == exit_code and ("curvilinear" in result.stderr) == bool(exit_code)
