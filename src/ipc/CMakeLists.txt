floe_add_library(floe_ipc floe_wire)
