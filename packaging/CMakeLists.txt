install(FILES floe.service DESTINATION lib/systemd/system)
install(FILES floe.sysusers DESTINATION lib/sysusers.d RENAME floe.conf)
install(FILES 70-floe.rules DESTINATION lib/udev/rules.d)
install(FILES floe.1 DESTINATION share/man/man1)
install(FILES floe.bash DESTINATION share/bash-completion/completions RENAME floe)
install(DIRECTORY examples ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/floe)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Floe developers")
set(CPACK_PACKAGE_DESCRIPTION
    "Floe joins the memory of many machines into one address space. On a power alarm it saves that space and its\n\
jobs to the machines' disks, and it resumes them when the power is back.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server, systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ferret-datasets)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "nut-client | apcupsd")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
