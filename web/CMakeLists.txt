file(GLOB files CONFIGURE_DEPENDS page/*)
list(APPEND files /usr/share/nodejs/d3/dist/d3.min.js /usr/share/nodejs/dagre/dist/dagre.min.js)
set(table ${CMAKE_BINARY_DIR}/generated/web/files.inc)
add_custom_command(
  OUTPUT ${table}
  COMMAND ${CMAKE_COMMAND} "-DFILES=${files}" -DOUTPUT=${table} -P ${CMAKE_CURRENT_LIST_DIR}/embed.cmake
  DEPENDS ${files} embed.cmake
  VERBATIM)
stitch_library(web SOURCES ${table})
