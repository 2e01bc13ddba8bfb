# A module file is specific to its compiler and version, so the Fortran module is installed as source. Floe's own build
# therefore needs no Fortran compiler.
install(FILES fortran/floe.f90 fortran/floe_open_array.inc fortran/floe_transfers.inc DESTINATION include/floe)

# The directory of Debian's own Python packages, so that `import floe` works once the .deb is installed.
install(DIRECTORY python/floe DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
