floe_add_library(floe_sync floe_wire)
