"""Ends the current member of an open gzip, bzip2 or xz file.

Such a file is a sequence of members. One without its trailer makes every later member unreadable, such as those that a
restored job appends.
"""

import contextlib
import functools
import os
import struct
import subprocess
import sys
from collections.abc import Callable
from typing import Any

_TYPE_NAME_BY_MODULE = {"gzip": "GzipFile", "bz2": "BZ2File", "lzma": "LZMAFile"}
_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"
_GZIP_LEVEL_BY_EXTRA_FLAGS = {2: 9, 4: 1}
_XZ_MAGIC = b"\xfd7zXZ\0"
# The stream header, and the first block's header up to the dictionary size of its filter. A gzip header is shorter.
_XZ_HEADER_SIZE = 17
_XZ_PRESET_BY_BLOCK_HEADER = {b"\0\x21\1" + bytes([code]): preset for preset, code in enumerate([12, 16, 18, 20])}
_XZ_MIN_DICTIONARY_SIZE = 4 << 10
_XZ_SMALL_MEMBER_SIZE = 256 << 10


class _XzCompressor:
    """Gives a small member a dictionary of its own size, since clearing that of the preset takes milliseconds."""

    def __init__(self, module: Any, header: bytes) -> None:
        self._module = module
        self._check = header[7]
        self._preset = _XZ_PRESET_BY_BLOCK_HEADER.get(header[13:], module.PRESET_DEFAULT)
        self._input = bytearray()
        self._compressor: Any = None

    def _start_member(self, **options: int) -> bytes:
        filters = [{"id": self._module.FILTER_LZMA2, "preset": self._preset, **options}]
        self._compressor = self._module.LZMACompressor(check=self._check, filters=filters)
        return self.compress(self._input)

    def compress(self, data: Any) -> bytes:
        if self._compressor:
            return bytes(self._compressor.compress(data))
        self._input += memoryview(data)
        return self._start_member() if len(self._input) > _XZ_SMALL_MEMBER_SIZE else b""

    def flush(self) -> bytes:
        dictionary_size = max(len(self._input), _XZ_MIN_DICTIONARY_SIZE)
        output = b"" if self._compressor else self._start_member(dict_size=dictionary_size)
        return output + bytes(self._compressor.flush())


class _NextMember:
    """A compressor that writes nothing, not even a header, until it gets data or its file is closed."""

    def __init__(self, create_compressor: Callable[[], Any], header: bytes = b"") -> None:
        self._create_compressor = create_compressor
        self._header = header
        self.compressor: Any = None

    def compress(self, data: Any) -> bytes:
        header, self._header = self._header, b""
        self.compressor = self.compressor or self._create_compressor()
        return header + bytes(self.compressor.compress(data))

    def flush(self, *zlib_mode: int) -> bytes:
        if zlib_mode and self.compressor is None:
            return b""
        return (b"" if self.compressor else self.compress(b"")) + bytes(self.compressor.flush(*zlib_mode))


def list_compressed_file_types() -> list[type]:
    names = _TYPE_NAME_BY_MODULE.items()
    return [getattr(sys.modules[module], name) for module, name in names if hasattr(sys.modules.get(module), name)]


def is_compressed_file(file: object) -> bool:
    """False for a subclass, which may compress in its own way."""
    return type(file) in list_compressed_file_types()


def list_archive_stream_ids(objects: list[Any]) -> set[int]:
    """No job can append to a compressed tar archive, and tarfile's stream mode reads only its first member."""
    archive_type = getattr(sys.modules.get("tarfile"), "TarFile", ())
    return {id(getattr(item, "fileobj", None)) for item in objects if issubclass(type(item), archive_type)}


def get_output_file(file: Any) -> Any:
    return file.fileobj if type(file).__module__ == "gzip" else file._fp


def _has_posix_lock() -> bool:
    for name in os.listdir("/proc/self/fdinfo"):
        with contextlib.suppress(OSError), open(f"/proc/self/fdinfo/{name}", "rb") as information:
            if b" POSIX " in information.read():
                return True
    return False


def _read_header(output: Any) -> bytes:
    output.flush()
    path = f"/proc/{os.readlink('/proc/self')}/fd/{output.fileno()}"
    if _has_posix_lock():  # Closing any descriptor of a file releases the process's POSIX locks on it.
        command = ["head", "-c", str(_XZ_HEADER_SIZE), path]
        return subprocess.run(command, capture_output=True, env={"PATH": os.defpath}, check=False).stdout
    with contextlib.suppress(PermissionError), open(path, "rb") as reader:
        return reader.read(_XZ_HEADER_SIZE)
    return b""


def end_member(file: Any) -> None:
    """Does nothing to a format that has no members, or inside a file of another format."""
    module_name = type(file).__module__
    attribute = "compress" if module_name == "gzip" else "_compressor"
    module, output, compressor = sys.modules[module_name], get_output_file(file), getattr(file, attribute)
    if isinstance(compressor, _NextMember) and compressor.compressor is None:
        return
    if module_name == "lzma" and not isinstance(compressor, _NextMember) and file.tell() == 0:
        return
    header, trailer = getattr(file, "_floe_header", b""), b""
    if module_name != "bz2" and len(header) < _XZ_HEADER_SIZE:
        header = file._floe_header = _read_header(output)
    if module_name == "bz2":
        next_member = _NextMember(module.BZ2Compressor)
    elif module_name == "lzma" and header.startswith(_XZ_MAGIC):
        next_member = _NextMember(functools.partial(_XzCompressor, module, header))
    elif module_name == "gzip" and header.startswith(_GZIP_HEADER[:3]):
        level = _GZIP_LEVEL_BY_EXTRA_FLAGS.get(header[8], -1)
        next_member = _NextMember(functools.partial(module.zlib.compressobj, level, wbits=-15), _GZIP_HEADER)
        trailer = struct.pack("<II", file.crc, file.size % 2**32)
        file.crc = file.size = 0
    else:
        return
    setattr(file, attribute, next_member)
    output.write(compressor.flush() + trailer)
    output.flush()
